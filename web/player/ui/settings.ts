import { captionLanguage, type Lecture } from "../api.js";
import { chosenRendition, type Quality, qualityOf } from "../quality.js";
import { LANGUAGE, WORDS } from "../words/words.js";
import type { Preferences } from "./preferences.js";

const MEGABYTES_AN_HOUR_PER_KBIT_S = 3600 / 8 / 1000;

function nameOf(language: string): string {
  try {
    return new Intl.DisplayNames(LANGUAGE, { type: "language" }).of(language) ?? language;
  } catch {
    return language;
  }
}

/** The menu with the quality, the captions' language, and the buttons that a narrow bar lacks. */
export class Settings {
  private readonly quality: HTMLSelectElement;
  private readonly language: HTMLSelectElement;
  private lecture?: Lecture;
  private preferred?: Pick<Preferences, "quality" | "language">;
  /** For each option. */
  private qualities: Quality[] = [];

  constructor(
    private readonly menu: HTMLElement,
    private readonly button: HTMLElement,
    prefer: (changes: Partial<Preferences>) => void,
  ) {
    this.quality = menu.querySelector("#quality")!;
    this.language = menu.querySelector("#language")!;
    this.quality.onchange = () => prefer({ quality: this.qualities[this.quality.selectedIndex] });
    this.language.onchange = () => prefer({ language: this.language.value });
    button.onclick = () => this.show(!this.open);
    menu.onclick = ({ target }) => (target as Element).closest("button") && this.show(false);
    const closeUnlessWithin = (target: EventTarget | null): void => {
      if (![menu, button].some((part) => part.contains(target as Node))) this.show(false);
    };
    const frame = menu.closest<HTMLElement>("#frame")!;
    frame.addEventListener("click", ({ target }) => closeUnlessWithin(target));
    // A click gives the focus to the frame, also one in the menu.
    frame.addEventListener("focusout", ({ relatedTarget }) => {
      if (relatedTarget && relatedTarget !== frame) closeUnlessWithin(relatedTarget);
    });
  }

  get open(): boolean {
    return !this.menu.hidden;
  }

  show(open: boolean): void {
    if (!open && this.menu.matches(":focus-within")) this.button.focus({ preventScroll: true });
    this.menu.hidden = !open;
    this.button.setAttribute("aria-expanded", String(open));
  }

  render(lecture: Lecture, preferences: Preferences): void {
    const { quality, language } = preferences;
    const same = quality === this.preferred?.quality && language === this.preferred.language;
    if (lecture === this.lecture && same) return;
    this.preferred = { quality, language };
    this.lecture = lecture;
    const { caption_tracks: tracks = [], renditions = [] } = lecture;
    this.language.replaceChildren(
      ...tracks.map(({ language }) => new Option(nameOf(language), language)),
    );
    this.language.value = captionLanguage(lecture, preferences.language) ?? "";
    this.qualities = ["automatic", ...renditions.map(qualityOf).reverse()];
    if (lecture.sound_rendition) this.qualities.push("sound");
    const options = this.qualities.map((quality) => {
      const rendition = chosenRendition(lecture, quality);
      if (!rendition) return new Option(WORDS.automatic, "");
      const name = typeof quality === "object" ? `${quality.lines}p` : WORDS.soundOnly;
      const cost = WORDS.perHour(Math.ceil(rendition.mean_kbit_s * MEGABYTES_AN_HOUR_PER_KBIT_S));
      return new Option(`${name} · ${cost}`, String(rendition.id));
    });
    this.quality.replaceChildren(...options);
    this.quality.value = String(chosenRendition(lecture, preferences.quality)?.id ?? "");
  }
}
