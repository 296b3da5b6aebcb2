const BRIEF_MS = 10_000;

export interface NoticeOptions {
  /** By default it stays until it is dismissed or replaced. */
  until?: "playing" | "not waiting" | "read";
  action?: { label: string; run: () => void };
}

/** A line in which the player speaks. Screen readers announce it. */
export class Notice {
  private readonly text: HTMLElement;
  private readonly action: HTMLButtonElement;
  private options: NoticeOptions = {};
  private timer = 0;

  constructor(private readonly box: HTMLElement) {
    this.text = box.querySelector("p")!;
    this.action = box.querySelector(".action")!;
    box.querySelector<HTMLElement>(".dismiss")!.onclick = () => this.close();
    this.action.onclick = () => {
      const { action } = this.options;
      this.close();
      action?.run();
    };
  }

  isShowing(text: string): boolean {
    return this.text.textContent === text;
  }

  show(text: string, options: NoticeOptions = {}): void {
    clearTimeout(this.timer);
    this.options = options;
    if (!this.isShowing(text)) this.text.textContent = text;
    this.action.textContent = options.action?.label ?? "";
    this.box.classList.toggle("shown", text !== "");
    if (options.until === "read") this.timer = window.setTimeout(() => this.hide(), BRIEF_MS);
  }

  hide(): void {
    this.show("");
  }

  onPlaying(): void {
    if (this.options.until === "playing" || this.options.until === "not waiting") this.hide();
  }

  onPaused(): void {
    if (this.options.until === "not waiting") this.hide();
  }

  /** The button that has the focus is about to vanish, and the keys must go on working. */
  private close(): void {
    this.box.closest<HTMLElement>("#frame")!.focus();
    this.hide();
  }
}
