// Less of an offer may be only its margin.
const READABLE_SHARE = 0.75;

/** Whether the student can see one part of the player. */
export class Visibility {
  private inWindow = false;

  constructor(private readonly part: HTMLElement) {
    // Unlike the part's own box, this knows of the page around a frame.
    new IntersectionObserver(
      (entries) => (this.inWindow = entries.at(-1)!.intersectionRatio >= READABLE_SHARE),
      { threshold: READABLE_SHARE },
    ).observe(part);
  }

  get inSight(): boolean {
    if (!this.inWindow || document.hidden) return false;
    // A course page's own bar may lie over it.
    const { x, y, width, height } = this.part.getBoundingClientRect();
    const root = this.part.getRootNode() as ShadowRoot;
    return this.part.contains(root.elementFromPoint(x + width / 2, y + height / 2));
  }

  reveal(): void {
    if (!this.inSight) this.part.scrollIntoView({ block: "center" });
  }
}
