export const FRAMED = window.parent !== window;

/** Whether a part of the player is in the window. */
export class Visibility {
  scrolledAway = true;

  constructor(part: HTMLElement) {
    // Unlike the part's own box, this knows of the page around a frame.
    new IntersectionObserver((entries) => {
      this.scrolledAway = !entries.at(-1)!.isIntersecting;
    }).observe(part);
  }

  get inWindow(): boolean {
    return !this.scrolledAway && !document.hidden;
  }
}
