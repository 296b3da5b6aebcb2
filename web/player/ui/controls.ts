import { captionLanguage, type Lecture } from "../api.js";
import { FRAMES_PER_SECOND, SPEEDS } from "../core/protocol.js";
import type { Release } from "../release.js";
import type { Session } from "../session.js";
import { setAttribute, setText } from "./dom.js";
import { type Commands, handleKey } from "./keys.js";
import { MESSAGES } from "./messages.js";
import { Notice } from "./notice.js";
import { Offers } from "./offers.js";
import { PlaceNotice } from "./place-notice.js";
import styles from "./player.css";
import markup from "./player.html";
import { loadPreferences, type Preferences, storePreferences } from "./preferences.js";
import { formatTime, linkToFrame } from "./time.js";

const IDLE_AFTER_MS = 3000;

export interface ControlsOwner {
  readonly session?: Session;
  readonly release?: Release;
  play(): unknown;
  onPreferences(preferences: Preferences): void;
}

/** In the browser's own language. */
function nameOf(language: string): string {
  try {
    return new Intl.DisplayNames(undefined, { type: "language" }).of(language) ?? language;
  } catch {
    return language;
  }
}

/** The player's markup, and what its buttons and keys do. */
export class Controls implements Commands {
  readonly notice: Notice;
  readonly preferences = loadPreferences();
  private readonly placeNotice: PlaceNotice;
  private readonly offers: Offers;
  private readonly frame: HTMLElement;
  private readonly scrub: HTMLInputElement;
  private readonly volume: HTMLInputElement;
  private readonly speed: HTMLSelectElement;
  private readonly language: HTMLSelectElement;
  private lecture?: Lecture;
  /** The student has looked through it, perhaps before the first play. */
  private browsed?: Session;
  private usingPointer = false;
  private scrubbing = false;
  private activeAt = 0;

  constructor(
    private readonly root: ShadowRoot,
    private readonly owner: ControlsOwner,
  ) {
    // Unlike a style element, an adopted sheet needs no exception in a page's security policy.
    const sheet = new CSSStyleSheet();
    sheet.replaceSync(styles);
    root.adoptedStyleSheets = [sheet];
    root.append(document.createRange().createContextualFragment(markup));
    this.frame = this.part("frame");
    this.scrub = this.part("scrub");
    this.volume = this.part("volume");
    this.speed = this.part("speed");
    this.language = this.part("language");
    const line = root.querySelector<HTMLElement>(".notice")!;
    const placeLine = line.cloneNode(true) as HTMLElement;
    line.after(placeLine);
    this.notice = new Notice(line);
    this.placeNotice = new PlaceNotice(placeLine);
    this.offers = new Offers(this.part("offers"), this.part("places"), (frame) => {
      owner.session?.takeOffer(frame);
      owner.play();
    });
    this.speed.append(...SPEEDS.map((speed) => new Option(`${speed / 100}×`, String(speed))));
    this.speed.value = String(this.preferences.speed);
    this.part("fullscreen").hidden = !document.fullscreenEnabled;
    this.listen();
  }

  part<Part extends HTMLElement>(id: string): Part {
    return this.root.getElementById(id) as Part;
  }

  /** `outdated` means that the picture is not of the time that is shown. */
  render(outdated = false): void {
    const { session } = this.owner;
    const { muted, volume, captions } = this.preferences;
    const paused = session?.paused ?? true;
    const flags = {
      ready: session !== undefined,
      released: this.owner.release?.due === true,
      paused,
      outdated,
      // Not at every pause: students pause to read the slide.
      inviting: session?.viewing?.ended ?? (!session || session !== this.browsed),
      waiting: !paused && !session?.viewing?.playhead.moving,
      idle: !this.scrubbing && performance.now() > this.activeAt + IDLE_AFTER_MS,
      muted: muted || volume === 0,
      captioned: captions,
      "has-captions": Boolean(session?.lecture.captions),
      multilingual: (session?.lecture.caption_tracks?.length ?? 0) > 1,
      "has-offers": Boolean(session?.offers.length),
      "has-sound": Boolean(session?.lecture.sound),
      "sound-only": session?.lecture.picture === null && !session.lecture.synthetic,
    };
    // The keys would stop working if the button vanished with the focus.
    if (!flags.inviting && this.root.activeElement === this.part("start"))
      this.frame.focus({ preventScroll: true });
    for (const [name, on] of Object.entries(flags)) this.frame.classList.toggle(name, on);
    setAttribute(this.part("play"), "aria-label", paused ? "Play" : "Pause");
    setAttribute(this.part("mute"), "aria-pressed", String(flags.muted));
    setAttribute(this.part("cc"), "aria-pressed", String(captions));
    this.volume.valueAsNumber = muted ? 0 : volume;
    this.volume.style.setProperty("--played", `${this.volume.valueAsNumber * 100}%`);
    this.placeNotice.render(session);
    this.offers.render(session);
    if (session) return this.renderLecture(session);
    setAttribute(this.frame, "aria-label", "Player");
    setText(this.part("invitation"), "Play");
  }

  togglePlay(): void {
    const { session } = this.owner;
    if (session?.paused === false) return session.pause();
    this.owner.play();
  }

  skip(seconds: number): void {
    this.seek(({ position }) => position + seconds * FRAMES_PER_SECOND, "skipTo");
  }

  stepFrame(direction: 1 | -1): void {
    this.owner.session?.pause();
    this.seek(({ pictured }) => pictured + direction, "skipTo");
  }

  seekToShare(share: number): void {
    this.seek(({ lecture }) => share * lecture.frames);
  }

  setSpeed(speed: number): void {
    this.speed.value = String(speed);
    this.prefer({ speed });
    void this.owner.session?.setSpeed(speed);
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
    if (this.root.fullscreenElement) void document.exitFullscreen();
    else if (document.fullscreenEnabled) void this.frame.requestFullscreen();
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
      fullscreen: () => this.toggleFullscreen(),
    };
    for (const [id, run] of Object.entries(clicks)) this.part(id).onclick = run;
    // On a touch screen, a tap on the picture only brings the controls back.
    this.part("picture").onpointerup = ({ pointerType, button }) => {
      if (pointerType === "mouse" && button === 0) this.togglePlay();
    };
    this.part("picture").ondblclick = () => this.toggleFullscreen();
    for (const type of ["pointermove", "pointerdown", "keydown", "focusin"]) {
      this.frame.addEventListener(type, () => (this.activeAt = performance.now()));
    }
    this.frame.onkeydown = (event) => handleKey(event, this.root.activeElement, this);
    this.ignoreTapsOnHiddenControls();
    this.keepKeysAfterClicks();
    this.language.onchange = () => this.prefer({ language: this.language.value });
    this.volume.oninput = () => this.prefer({ volume: this.volume.valueAsNumber, muted: false });
    this.speed.onchange = () => this.setSpeed(Number(this.speed.value));
    // A drag seeks once, at its end: every seek outside the buffer costs a stream.
    this.scrub.oninput = () => (this.scrubbing = true);
    // A drag that ends where it began raises no `change`.
    for (const type of ["change", "pointerup", "blur"]) {
      this.scrub.addEventListener(type, () => {
        if (this.scrubbing) this.seek(() => this.scrub.valueAsNumber);
        this.scrubbing = false;
      });
    }
    // The system has taken the touch, to scroll or for a call.
    for (const type of ["pointercancel", "touchcancel"])
      this.scrub.addEventListener(type, () => (this.scrubbing = false));
  }

  private ignoreTapsOnHiddenControls(): void {
    const guard = (event: TouchEvent): void => {
      const part = (event.target as Element).closest("#bar, .notice");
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
      this.part("bar").addEventListener(type, ({ target }) => {
        // A click opens a menu, which would close with its focus.
        const opensMenu = type === "click" && target instanceof HTMLSelectElement;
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
    const link = linkToFrame(location.href, position, several ? lecture?.id : undefined);
    try {
      await navigator.clipboard.writeText(link);
      this.notice.show(MESSAGES.copied, { until: "read" });
    } catch {
      this.notice.show(link);
    }
  }

  private listLanguages(lecture: Lecture): void {
    this.lecture = lecture;
    const tracks = lecture.caption_tracks ?? [];
    this.language.replaceChildren(
      ...tracks.map(({ language }) => new Option(nameOf(language), language)),
    );
    this.language.value = captionLanguage(lecture, this.preferences.language) ?? "";
  }

  private renderLecture(session: Session): void {
    const { lecture, position, viewing } = session;
    if (lecture !== this.lecture) this.listLanguages(lecture);
    setAttribute(this.frame, "aria-label", `Player: ${lecture.title}`);
    setText(this.part("title"), lecture.title);
    setAttribute(this.scrub, "max", String(lecture.frames));
    if (!this.scrubbing) this.scrub.valueAsNumber = position;
    const shown = this.scrub.valueAsNumber;
    const [now, length] = [formatTime(shown), formatTime(lecture.frames)];
    setText(this.part("now"), now);
    setText(this.part("length"), length);
    setAttribute(this.scrub, "aria-valuetext", `${now} of ${length}`);
    const marks = { played: shown, buffered: Math.max(shown, viewing?.buffer.end ?? 0) };
    for (const [name, frame] of Object.entries(marks)) {
      this.scrub.style.setProperty(`--${name}`, `${((100 * frame) / lecture.frames).toFixed(1)}%`);
    }
    const invitation = position >= lecture.frames ? "Watch again" : `Play from ${now}`;
    setText(this.part("invitation"), position === 0 ? "Play" : invitation);
  }
}
