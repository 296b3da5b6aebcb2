import { Matches } from "./matches.js";
import { formatTime } from "./time.js";

// A student who scrolls the list is reading it, so it stays put for this long.
const READING_MS = 5000;
// Laying out a long lecture's all at once would freeze the picture.
const LINES_AT_ONCE = 80;

export interface Moment {
  frame: number;
  text: string;
}

/** Chapters or captions in order, each a button that goes there. It follows the position. */
export class MomentList {
  private all: Moment[] = [];
  /** Those that match. */
  private moments: Moment[] = [];
  private matches = new Matches("");
  private buttons: HTMLButtonElement[] = [];
  private current?: HTMLButtonElement;
  private scrolledTo?: HTMLButtonElement;
  /** The one that Tab reaches. The arrows reach the others. */
  private entry?: HTMLButtonElement;
  private readAt = -Infinity;

  constructor(
    readonly list: HTMLElement,
    private readonly seek: (frame: number) => void,
  ) {
    for (const type of ["wheel", "touchmove", "pointerdown", "keydown"])
      list.addEventListener(type, () => (this.readAt = performance.now()), { passive: true });
    list.onkeydown = (event) => this.onKey(event);
  }

  show(moments: Moment[], matches = new Matches("")): void {
    this.all = moments;
    this.moments = matches.among(moments);
    this.matches = matches;
    this.buttons = [];
    this.list.replaceChildren();
    this.grow();
    this.enterAt(this.buttons[0]);
  }

  /** Call at each refresh of the display, while it is in sight. */
  follow(position: number): void {
    this.grow();
    const next = this.all.findIndex(({ frame }) => frame > position);
    const moment = this.all[(next < 0 ? this.all.length : next) - 1];
    const current = moment && this.buttons[this.moments.indexOf(moment)];
    const { list } = this;
    if (current !== this.current) {
      this.current?.removeAttribute("aria-current");
      current?.setAttribute("aria-current", "true");
      this.current = current;
    }
    if (!current || current === this.scrolledTo) return;
    if (performance.now() < this.readAt + READING_MS || list.querySelector(":focus-visible"))
      return;
    this.scrolledTo = current;
    this.enterAt(current);
    // Not `scrollIntoView`, which would move the page too.
    list.scrollTop = current.offsetTop - list.clientHeight / 3;
  }

  private grow(): void {
    const { length } = this.buttons;
    for (const { frame, text } of this.moments.slice(length, length + LINES_AT_ONCE)) {
      const item = this.list.appendChild(document.createElement("li"));
      const button = item.appendChild(document.createElement("button"));
      button.appendChild(document.createElement("time")).append(formatTime(frame));
      const words = button.appendChild(document.createElement("span"));
      words.dir = "auto";
      words.append(" ", ...this.matches.markedIn(text));
      button.tabIndex = -1;
      button.onclick = () => this.seek(frame);
      this.buttons.push(button);
    }
  }

  private enterAt(button: HTMLButtonElement | undefined): void {
    if (this.entry) this.entry.tabIndex = -1;
    if (button) button.tabIndex = 0;
    this.entry = button;
  }

  private onKey(event: KeyboardEvent): void {
    const at = this.buttons.indexOf(event.target as HTMLButtonElement);
    const steps = { ArrowUp: -1, ArrowDown: 1, PageUp: -10, PageDown: 10 };
    const step = { ...steps, Home: -Infinity, End: Infinity }[event.key];
    if (step === undefined) return;
    event.preventDefault();
    event.stopPropagation();
    this.enterAt(this.buttons[Math.min(Math.max(at + step, 0), this.buttons.length - 1)]);
    this.entry?.focus();
  }
}
