import { type Api, captionLanguage, firstFrame } from "../api.js";
import { FRAMES_PER_SECOND, SPEEDS } from "../core/protocol.js";
import { Mirror } from "../media/mirror.js";
import type { PlainPlayer } from "../media/plain-player.js";
import type { Presentation } from "../media/presentation.js";
import type { Release } from "../release.js";
import type { Session } from "../session.js";
import { LANGUAGE, translate, WORDS } from "../words/words.js";
import { copyText } from "./clipboard.js";
import { Contents, tabsOf } from "./contents.js";
import { CopyButtons } from "./copy-buttons.js";
import { setAttribute, setText } from "./dom.js";
import { type Commands, handleKey } from "./keys.js";
import { Layout } from "./layout.js";
import { Notice } from "./notice.js";
import { Offers } from "./offers.js";
import panelStyles from "./panels.css";
import { PlaceNotice } from "./place-notice.js";
import styles from "./player.css";
import markup from "./player.html";
import {
  loadPreferences,
  type Preferences,
  preferredLanguage,
  storePreferences,
} from "./preferences.js";
import { Scrubber } from "./scrubber.js";
import { Settings } from "./settings.js";
import { ignoreStrayClicks } from "./stray-clicks.js";
import { formatTime, linkToFrame } from "./time.js";

const IDLE_AFTER_MS = 3000;

export interface ControlsOwner {
  readonly session?: Session;
  readonly presentation?: Presentation;
  readonly plain?: PlainPlayer;
  readonly api?: Api;
  readonly release?: Release;
  play(): unknown;
  onPreferences(preferences: Preferences): void;
}

/** The player's markup, and what its buttons and keys do. */
export class Controls implements Commands {
  readonly notice: Notice;
  readonly mirror: Mirror;
  readonly layout: Layout;
  readonly preferences = loadPreferences();
  private readonly placeNotice: PlaceNotice;
  private readonly offers: Offers;
  private readonly frame: HTMLElement;
  private readonly scrubber: Scrubber;
  private readonly settings: Settings;
  private readonly contents: Contents;
  private readonly copyButtons: CopyButtons;
  private readonly volume: HTMLInputElement;
  private readonly speed: HTMLSelectElement;
  /** The student has looked through it, perhaps before the first play. */
  private browsed?: Session;
  /** A key's repeats count only in the session that had its first skip. */
  private skipped?: Session;
  private usingPointer = false;
  private activeAt = 0;

  constructor(
    private readonly root: ShadowRoot,
    private readonly owner: ControlsOwner,
  ) {
    // Unlike a style element, an adopted sheet needs no exception in a page's security policy.
    const sheet = new CSSStyleSheet();
    sheet.replaceSync(styles + panelStyles);
    root.adoptedStyleSheets = [sheet];
    root.append(document.createRange().createContextualFragment(markup));
    this.frame = this.part("frame");
    this.frame.lang = LANGUAGE;
    translate(root);
    this.preferences.language = preferredLanguage();
    const seek = (frame: number): void => this.seek(() => frame);
    this.mirror = new Mirror(this.part("picture"), this.part("mirror"), () => this.togglePlay());
    this.layout = new Layout(this.frame, this.part("screen"), this.mirror);
    this.scrubber = new Scrubber(this.part("track"), seek);
    this.settings = new Settings(this.part("menu"), this.part("settings"), (changes) =>
      this.prefer(changes),
    );
    this.contents = new Contents(
      (id) => this.part(id),
      seek,
      () => this.render(),
    );
    this.volume = this.part("volume");
    this.speed = this.part("speed");
    const line = root.querySelector<HTMLElement>(".notice")!;
    const placeLine = line.cloneNode(true) as HTMLElement;
    line.after(placeLine);
    this.notice = new Notice(line);
    this.copyButtons = new CopyButtons(this.part("download"), this.part("television"), this.notice);
    this.placeNotice = new PlaceNotice(placeLine);
    this.offers = new Offers(this.part("offers"), this.part("places"), (frame) => {
      (owner.plain ?? owner.session)?.takeOffer(frame);
      owner.play();
    });
    this.speed.append(...SPEEDS.map((speed) => new Option(`${speed / 100}×`, String(speed))));
    this.speed.value = String(this.preferences.speed);
    this.listen();
  }

  part<Part extends HTMLElement>(id: string): Part {
    return this.root.getElementById(id) as Part;
  }

  render(): void {
    const { session, presentation, plain, api } = this.owner;
    const hasContents = tabsOf(session?.lecture).length > 0;
    const inUse = this.scrubber.inUse || this.settings.open;
    const { muted, volume, captions } = this.preferences;
    const paused = session?.paused ?? true;
    const offers = (plain ?? session)?.offers ?? [];
    const flags = {
      ready: session !== undefined,
      plain: plain !== undefined,
      released: this.owner.release?.due === true,
      paused,
      outdated: presentation?.outdated === true,
      overlaid: this.layout.overlaid,
      "can-float": this.canFloat,
      away: this.mirror.away,
      "has-contents": hasContents,
      reading: hasContents && this.contents.wanted,
      // Not at every pause: students pause to read the slide.
      inviting: session?.viewing?.ended ?? (!session || session !== this.browsed),
      waiting: !paused && !session?.viewing?.playhead.moving,
      idle: !inUse && performance.now() > this.activeAt + IDLE_AFTER_MS,
      muted: muted || volume === 0,
      captioned: captions,
      "has-captions": Boolean(session?.lecture.captions),
      multilingual: (session?.lecture.caption_tracks?.length ?? 0) > 1,
      "has-offers": offers.length > 0,
      "has-sound": Boolean(session?.lecture.sound),
      "sound-only": session?.soundOnly === true,
    };
    // The keys would stop working if the button vanished with the focus.
    if (!flags.inviting && this.root.activeElement === this.part("start"))
      this.frame.focus({ preventScroll: true });
    for (const [name, on] of Object.entries(flags)) this.frame.classList.toggle(name, on);
    setAttribute(this.part("play"), "aria-label", paused ? WORDS.play : WORDS.pause);
    // A narrow player grows by the panel, and only an attribute lets its own style see that.
    this.root.host.toggleAttribute("data-panel-below", flags.reading && this.layout.narrow);
    setAttribute(this.part("contents"), "aria-expanded", String(flags.reading));
    setAttribute(this.part("fullscreen"), "aria-pressed", String(this.layout.full));
    setAttribute(this.part("mute"), "aria-pressed", String(flags.muted));
    setAttribute(this.part("cc"), "aria-pressed", String(captions));
    this.volume.valueAsNumber = muted ? 0 : volume;
    this.volume.style.setProperty("--played", `${this.volume.valueAsNumber * 100}%`);
    this.placeNotice.render(plain ?? session);
    this.offers.render(offers, plain ?? session);
    this.copyButtons.render(api, (plain ?? session)?.lecture);
    if (flags.reading && presentation) this.contents.render(session!, presentation.captions);
    if (session) return this.renderLecture(session);
    setAttribute(this.frame, "aria-label", WORDS.player);
    setText(this.part("invitation"), WORDS.play);
  }

  togglePlay(): void {
    const { session } = this.owner;
    if (session?.paused === false) return session.pause();
    this.owner.play();
  }

  skip(seconds: number, held = false): void {
    const frames = seconds * FRAMES_PER_SECOND;
    if (held) return this.skipped && this.scrubber.step(frames);
    this.skipped = this.owner.session;
    this.seek(({ position }) => position + frames, "skipTo");
  }

  /** Where a drag or a held key has got to means nothing in the next lecture, or to the next student. */
  onSessionClosed(): void {
    this.skipped = undefined;
    this.scrubber.abandon();
  }

  stepFrame(direction: 1 | -1): void {
    this.owner.session?.pause();
    this.seek(({ pictured }) => pictured + direction, "skipTo");
  }

  seekToShare(share: number): void {
    this.seek(({ lecture }) => (1 - share) * firstFrame(lecture) + share * lecture.frames);
  }

  setSpeed(speed: number): void {
    this.speed.value = String(speed);
    this.prefer({ speed });
    void this.owner.session?.setSpeed(speed);
  }

  /** Takes over what the student has chosen in the browser's own controls. */
  keepSettingsOf({ lecture, captions }: PlainPlayer): void {
    const { muted, volume, playbackRate } = this.part<HTMLVideoElement>("plain");
    const preferred = captionLanguage(lecture, this.preferences.language);
    if (preferred) this.prefer({ captions: captions !== undefined });
    if (captions && captions !== preferred) this.prefer({ language: captions });
    const off = (speed: number): number => Math.abs(speed - 100 * playbackRate);
    this.prefer({ muted, volume });
    this.setSpeed(SPEEDS.reduce((best, speed) => (off(speed) < off(best) ? speed : best)));
  }

  keepQuality({ quality }: Session): void {
    this.prefer({ quality });
  }

  /** For this player's captions. Unlike the student's own choice, it is not remembered. */
  suggestLanguage(language: string | null): void {
    if (!language) return;
    this.preferences.language = language;
    this.owner.plain?.preferCaptions(language);
    this.owner.onPreferences(this.preferences);
  }

  stepSpeed(direction: 1 | -1): void {
    const speed =
      SPEEDS[SPEEDS.findIndex((offered) => offered === this.preferences.speed) + direction];
    if (speed) this.setSpeed(speed);
  }

  stepVolume(direction: 1 | -1): void {
    const tenths = Math.round(this.preferences.volume * 10) + direction;
    this.prefer({ volume: Math.min(Math.max(tenths, 0), 10) / 10, muted: false });
  }

  toggleMute(): void {
    const { muted, volume } = this.preferences;
    this.prefer({ muted: !muted && volume > 0, volume: volume || 1 });
  }

  toggleCaptions(): void {
    this.prefer({ captions: !this.preferences.captions });
  }

  toggleFullscreen(): void {
    this.layout.toggleFull();
  }

  toggleFloating(): void {
    if (!this.canFloat) return;
    this.mirror
      .toggleFloating()
      .catch(() => this.notice.show(WORDS.cannotFloat, { until: "read" }));
  }

  toggleContents(): void {
    const hadFocus = this.part("panel").matches(":focus-within");
    this.contents.wanted = !this.contents.wanted;
    this.render();
    // A narrow bar has the panel's button in its menu.
    const opener = this.part(this.part("contents").offsetWidth > 0 ? "contents" : "settings");
    if (hadFocus) opener.focus({ preventScroll: true });
  }

  private get canFloat(): boolean {
    return document.pictureInPictureEnabled === true && this.owner.session?.soundOnly === false;
  }

  private seek(frameIn: (session: Session) => number, how: "seek" | "skipTo" = "seek"): void {
    this.browsed = this.owner.session;
    this.browsed?.[how](frameIn(this.browsed));
  }

  private listen(): void {
    const clicks = {
      play: () => this.togglePlay(),
      start: () => {
        this.frame.focus({ preventScroll: true });
        this.togglePlay();
      },
      back: () => this.skip(-10),
      forward: () => this.skip(10),
      mute: () => this.toggleMute(),
      cc: () => this.toggleCaptions(),
      link: () => void this.copyLink(),
      "menu-link": () => void this.copyLink(),
      float: () => this.toggleFloating(),
      "menu-float": () => this.toggleFloating(),
      contents: () => this.toggleContents(),
      "menu-contents": () => this.toggleContents(),
      close: () => this.toggleContents(),
      fullscreen: () => this.toggleFullscreen(),
    };
    for (const [id, run] of Object.entries(clicks)) this.part(id).onclick = run;
    // On a touch screen, a tap on the picture only brings the controls back.
    let byMouse = false;
    this.part("picture").onpointerup = ({ pointerType }) =>
      void (byMouse = pointerType === "mouse");
    this.part("picture").onclick = () => void (byMouse && !this.settings.open && this.togglePlay());
    ignoreStrayClicks(this.frame);
    this.part("picture").ondblclick = () => this.toggleFullscreen();
    for (const type of ["pointermove", "pointerdown", "keydown", "focusin"]) {
      this.frame.addEventListener(type, () => (this.activeAt = performance.now()));
    }
    const letGo = (): void => {
      const frame = this.scrubber.endSteps();
      if (frame !== undefined) this.seek(() => frame, "skipTo");
    };
    for (const type of ["keyup", "focusout"]) this.frame.addEventListener(type, letGo);
    this.frame.onkeydown = (event) => {
      if (!event.repeat) letGo();
      if (event.key === "Escape") this.escape();
      else if (!this.owner.plain) handleKey(event, this.root.activeElement, this);
    };
    this.ignoreTapsOnHiddenControls();
    this.keepKeysAfterClicks();
    this.volume.oninput = () => this.prefer({ volume: this.volume.valueAsNumber, muted: false });
    this.speed.onchange = () => this.setSpeed(Number(this.speed.value));
  }

  /** Closes what was opened last. */
  private escape(): void {
    if (this.settings.open) this.settings.show(false);
    else if (this.part("panel").matches(":focus-within")) this.toggleContents();
    else this.layout.fillWindow(false);
  }

  private ignoreTapsOnHiddenControls(): void {
    const guard = (event: TouchEvent): void => {
      const part = (event.composedPath() as Element[]).find((each) =>
        each.matches?.("#bar, #top, .notice"),
      );
      if (part && Number(getComputedStyle(part).opacity) < 0.5) event.preventDefault();
    };
    this.frame.addEventListener("touchstart", guard, { capture: true, passive: false });
  }

  /** A control keeps the focus, and with it Space and the arrows, only if the keyboard gave it. */
  private keepKeysAfterClicks(): void {
    const { frame } = this;
    frame.addEventListener("pointerdown", () => (this.usingPointer = true));
    const onKey = ({ target, key }: KeyboardEvent): void => {
      // An open menu takes its keys itself. This one was clicked, and closed with no change.
      if (this.usingPointer && target instanceof HTMLSelectElement && key !== "Tab")
        frame.focus({ preventScroll: true });
      this.usingPointer = false;
    };
    frame.addEventListener("keydown", onKey, { capture: true });
    for (const type of ["click", "change"]) {
      frame.addEventListener(type, ({ target }) => {
        if (!(target as Element).matches("#bar *, #panel :not(input)")) return;
        // A click opens a menu, which would close with its focus.
        const opensMenu = type === "click" && (target as Element).closest("select, label");
        if (this.usingPointer && !opensMenu) frame.focus({ preventScroll: true });
      });
    }
  }

  private prefer(changes: Partial<Preferences>): void {
    Object.assign(this.preferences, changes);
    storePreferences(changes);
    this.owner.onPreferences(this.preferences);
  }

  private async copyLink(): Promise<void> {
    const { position = 0, lecture } = this.owner.session ?? {};
    const several = document.querySelectorAll("convoy-player").length > 1;
    const page = new URL(this.root.host.getAttribute("link") ?? location.href, location.href).href;
    const link = linkToFrame(page, position, several ? lecture?.id : undefined);
    if (await copyText(link)) this.notice.show(WORDS.copied, { until: "read" });
    else this.notice.show(link);
  }

  private renderLecture(session: Session): void {
    const { lecture, position } = session;
    this.settings.render(lecture, this.preferences);
    this.scrubber.render(session, this.owner.presentation?.thumbnails);
    setAttribute(this.frame, "aria-label", `${WORDS.player}: ${lecture.title}`);
    setText(this.part("title"), lecture.title);
    const now = formatTime(this.scrubber.frame);
    setText(this.part("now"), now);
    setText(this.part("length"), formatTime(lecture.frames));
    const invitation = position >= lecture.frames ? WORDS.watchAgain : WORDS.playFrom(now);
    setText(this.part("invitation"), position === firstFrame(lecture) ? WORDS.play : invitation);
  }
}
