/** The page around a frame may lay anything over it, and need not say so. */
export const FRAMED = window.parent !== window;

// The least that the standard allows.
const COVER_CHECK_MS = 100;

/** In Firefox a shadow root knows only its own elements, so each root around it is asked too. */
function isOnTop(element: Element, x: number, y: number): boolean {
  const root = element.getRootNode() as Document | ShadowRoot;
  if (!element.contains(root.elementFromPoint(x, y))) return false;
  return !(root instanceof ShadowRoot) || isOnTop(root.host, x, y);
}

/** Whether the student can see one part of the player. */
export class Visibility {
  private latest?: IntersectionObserverEntry & { isVisible?: boolean };

  /** At least `share` of the part must be in the window. */
  constructor(
    private readonly part: HTMLElement,
    private readonly share: number,
  ) {
    const covers = FRAMED && share > 0 ? { trackVisibility: true, delay: COVER_CHECK_MS } : {};
    // Unlike the part's own box, this knows of the page around a frame.
    new IntersectionObserver((entries) => (this.latest = entries.at(-1)), {
      threshold: share,
      ...covers,
    }).observe(part);
  }

  get scrolledAway(): boolean {
    return !this.latest?.isIntersecting || this.latest.intersectionRatio < this.share;
  }

  get inWindow(): boolean {
    return !this.scrolledAway && !document.hidden;
  }

  /** Nothing of this page lies over it, such as a course page's own bar. */
  get mayBeInSight(): boolean {
    if (!this.inWindow) return false;
    const { x, y, width, height } = this.part.getBoundingClientRect();
    return isOnTop(this.part, x + width / 2, y + height / 2);
  }

  /** In a frame, only some browsers vouch for that. */
  get inSight(): boolean {
    return this.mayBeInSight && (!FRAMED || this.latest?.isVisible === true);
  }

  /** A browser that cannot tell of the page around a frame says neither this nor `inSight`. */
  get outOfSight(): boolean {
    return !this.mayBeInSight || (FRAMED && this.latest?.isVisible === false);
  }

  reveal(): void {
    this.part.scrollIntoView({ block: "center" });
  }
}
