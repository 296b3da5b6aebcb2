// The course's page, which an edge serves at "/".

import { Api } from "../player/api.js";
import { claimsOf } from "../player/claims.js";
import { ignoreStrayClicks } from "../player/ui/stray-clicks.js";
import { FRAMED } from "../player/ui/visibility.js";
import { LANGUAGE, translate, WORDS } from "../player/words/words.js";
import { followKeptLink, keepLink, keepLinkIfRefused, linksCanWork } from "./kept-link.js";
import { passOn } from "./kept-tokens.js";
import { addressOf, parameter, part, setParameter } from "./page.js";
import { Shelf } from "./shelf.js";
import { Stage } from "./stage.js";
import { findSignIn, goSignedIn, signOut } from "./token.js";

const SEARCH_DELAY_MS = 150;
const REFRESH_MS = 20_000;
// Every viewer has an open lecture, and few of them look at the list under it.
const REFRESH_UNDER_A_LECTURE_MS = 60_000;

/** The address says what it shows: a `lecture`, the results for `q`, both or neither. */
class CoursePage {
  private readonly shelf: Shelf;
  private readonly stage: Stage;
  private readonly search = part<HTMLInputElement>("#search");
  private readonly lowWindow = matchMedia("(max-height: 500px) and (orientation: landscape)");
  private shelfInSight = false;
  private refreshedAt = 0;

  constructor(
    private readonly api: Api,
    offersLinks: boolean,
  ) {
    this.shelf = new Shelf(api, () => this.shelfInSight);
    this.stage = new Stage(api, this.shelf, offersLinks);
    part("#more").onclick = ({ detail }) => void (detail <= 1 && this.shelf.showMore());
    this.lowWindow.onchange = () => this.arrange();
    this.followSearch();
    this.followLinks();
    this.keepFresh();
    this.show();
    void this.shelf.showSamples();
  }

  private show(): void {
    this.search.value = parameter("q") ?? "";
    this.arrange();
    this.stage.follow();
    void this.refresh();
  }

  private arrange(): void {
    const [watching, searching] = [parameter("lecture") !== null, Boolean(parameter("q"))];
    const alone = watching && !searching && (FRAMED || this.lowWindow.matches);
    for (const [name, on] of Object.entries({ watching, searching, alone }))
      document.body.classList.toggle(name, on);
    // Results come first, and the lecture plays on under them.
    const shelf = part("#shelf");
    if (searching !== (shelf.nextElementSibling !== null))
      part("#watch")[searching ? "before" : "after"](shelf);
  }

  private async refresh(): Promise<void> {
    this.refreshedAt = performance.now();
    this.stage.notePlace();
    await this.shelf.search(parameter("q") ?? "");
    if (!this.stage.player) await this.shelf.learnEdges();
  }

  private followSearch(): void {
    const { search } = this;
    let timer = 0;
    const run = (): void => {
      setParameter("q", search.value.trim());
      this.arrange();
      void this.refresh();
    };
    search.oninput = () => {
      clearTimeout(timer);
      timer = window.setTimeout(run, SEARCH_DELAY_MS);
    };
    // The edge reads the course's captions while the student types.
    const prepare = (): void => void this.api.json("moments").catch(() => undefined);
    search.addEventListener("focus", prepare, { once: true });
  }

  private followLinks(): void {
    const signIn: unknown = history.state;
    // A page of the history may have been opened with another course's token.
    window.onpopstate = () => (history.state === signIn ? this.show() : location.reload());
    ignoreStrayClicks(document.body);
    // Staying on the page keeps the click, without which a browser would play no sound.
    document.body.onclick = (event) => {
      const link = (event.target as Element).closest("a");
      if (!link || event.ctrlKey || event.metaKey || event.shiftKey) return;
      if (link.id === "manage" && !FRAMED) return;
      event.preventDefault();
      if (link.id === "manage") return goSignedIn(new URL(link.href), this.api.token);
      history.pushState(history.state, "", link.href);
      this.show();
      void this.stage.player?.play();
      scrollTo(0, 0);
    };
  }

  private keepFresh(): void {
    const { shelf, stage } = this;
    const refreshAll = (): void => {
      shelf.doubtProgress();
      void this.refresh();
    };
    const refreshIfOld = (): void => {
      const old = performance.now() > this.refreshedAt + REFRESH_UNDER_A_LECTURE_MS;
      if (old && this.shelfInSight) refreshAll();
    };
    for (const type of ["pointermove", "pointerdown", "keydown", "wheel"])
      addEventListener(type, () => shelf.progress.onTouched(), { capture: true, passive: true });
    document.onvisibilitychange = () => {
      if (document.hidden) return;
      shelf.progress.onTouched();
      shelf.progress.doubt();
      void this.refresh();
      void stage.refreshTitle();
    };
    setInterval(() => {
      if (document.hidden) return;
      if (!stage.player || shelf.outOfReach) refreshAll();
      else refreshIfOld();
    }, REFRESH_MS);
    new IntersectionObserver((entries) => {
      this.shelfInSight = entries.at(-1)!.isIntersecting;
      stage.notePlace();
      void shelf.showProgress();
      refreshIfOld();
    }).observe(part("#shelf"));
  }
}

async function run(token: string, launched: boolean): Promise<void> {
  part("#sign-out").hidden = false;
  part("#sign-out").onclick = () => signOut(addressOf());
  const manage = part<HTMLAnchorElement>("#manage");
  manage.hidden = claimsOf(token).teacher !== true;
  manage.search = new URL(addressOf()).search;
  manage.onclick = passOn;
  const api = new Api(new URL(location.href), { token });
  await followKeptLink(api, launched);
  void keepLinkIfRefused(api);
  new CoursePage(api, offersLinks);
}

document.documentElement.lang = LANGUAGE;
document.title = WORDS.lectures;
translate(document);
part<HTMLAnchorElement>("#home").href = addressOf();
const offersLinks = await linksCanWork();
// A link with a new token changes only the fragment, which loads nothing by itself.
window.onhashchange = () => location.reload();
const say = (text: string): void => void (part("#message").textContent = text);
const { token, launched, refusal } = await findSignIn(say);
const advice = token ? "" : keepLink();
say(refusal ?? advice);
if (token) await run(token, launched);
