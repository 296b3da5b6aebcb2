import type { Offer } from "../core/other-places.js";
import { SAVE_INTERVAL_MS } from "../core/timing.js";
import type { Session } from "../session.js";
import { putOffersAway } from "../storage.js";
import { WORDS } from "../words/words.js";
import { setAttribute, setText } from "./dom.js";
import { formatTime } from "./time.js";

/** The line with a button for each other place, and the bar's button that closes and opens it. */
export class Offers {
  private readonly buttons: HTMLButtonElement[];
  private offers: Offer[] = [];
  /** By viewing, what the student has chosen. Any other place opens the line, unless it is stale. */
  private readonly wanted = new Map<number, boolean>();
  private checkAt = 0;

  constructor(
    private readonly line: HTMLElement,
    private readonly toggle: HTMLElement,
    take: (frame: number) => void,
  ) {
    // The button that has the focus is about to vanish, and the keys must go on working.
    const leave = (): void => line.closest<HTMLElement>("#frame")!.focus({ preventScroll: true });
    this.buttons = [...line.querySelectorAll<HTMLButtonElement>(".action")];
    for (const [index, button] of this.buttons.entries())
      button.onclick = () => (leave(), take(this.offers[index]!.frame));
    line.querySelector<HTMLElement>(".dismiss")!.onclick = () => (leave(), this.flip());
    toggle.onclick = () => this.flip();
  }

  render(offers: Offer[], playback: Pick<Session, "checkPlaces"> | undefined): void {
    this.offers = offers;
    const { open } = this;
    setAttribute(this.toggle, "aria-expanded", String(open));
    this.line.classList.toggle("shown", open);
    setText(this.line.querySelector("p")!, open ? this.words() : "");
    for (const [index, button] of this.buttons.entries()) {
      const time = open && offers[index] ? formatTime(offers[index].frame) : "";
      const label = time && WORDS.continueFrom(time);
      setText(button, index === 0 ? label : time);
      setAttribute(button, "aria-label", label);
    }
    // A paused player has no saves whose answers would keep the line current.
    const now = performance.now();
    if (open && now < this.checkAt) return;
    this.checkAt = now + SAVE_INTERVAL_MS;
    if (open) playback?.checkPlaces();
  }

  private get open(): boolean {
    return this.offers.some(({ viewing, stale }) => this.wanted.get(viewing) ?? !stale);
  }

  private flip(): void {
    const { open } = this;
    const viewings = this.offers.map(({ viewing }) => viewing);
    for (const viewing of viewings) this.wanted.set(viewing, !open);
    if (open) putOffersAway(viewings);
  }

  private words(): string {
    const [first, second] = this.offers;
    if (first?.later) return WORDS.elsewhere(formatTime(first.frame));
    return second ? WORDS.otherPlaces : WORDS.otherPlace;
  }
}
