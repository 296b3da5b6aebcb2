import type { Mirror } from "../media/mirror.js";
import { FRAMED } from "./visibility.js";

// As in the style sheets.
const BAR_PIXELS = 68;
const NARROW_PIXELS = 640;
// In a lower player, a row for the bar takes too much from the picture.
const LOW_PIXELS = 500;

/** The room that the picture has, and the ways to give it more. */
export class Layout {
  /** It has no room for a panel beside the picture. */
  narrow = false;
  /** It covers the window, in a browser that has no full screen for it. */
  private filling = false;
  private size = { width: 0, height: 0 };

  constructor(
    private readonly frame: HTMLElement,
    screen: HTMLElement,
    private readonly mirror: Mirror,
  ) {
    new ResizeObserver(([entry]) => (this.size = entry!.contentRect)).observe(screen);
    new ResizeObserver(() => (this.narrow = frame.offsetWidth < NARROW_PIXELS)).observe(frame);
  }

  get full(): boolean {
    return this.filling || Boolean((this.frame.getRootNode() as ShadowRoot).fullscreenElement);
  }

  /** The bar lies over the picture, and fades. */
  get overlaid(): boolean {
    const { width, height } = this.size;
    return this.full || height < Math.min(LOW_PIXELS, (width * 9) / 16 + BAR_PIXELS - 1);
  }

  /** In the screen's pixels, of a picture of that shape. */
  shownWidth(picture: { width: number; height: number }): number {
    const { width, height } = this.size;
    const room = Math.max(height - (this.overlaid ? 0 : BAR_PIXELS), 0);
    // The height is rounded, so it counts only if it is a whole pixel short.
    const widest = ((room + 1) * picture.width) / picture.height;
    return Math.min(width, widest) * devicePixelRatio || Infinity;
  }

  toggleFull(): void {
    if (this.filling) this.fillWindow(false);
    else if (this.full) void document.exitFullscreen();
    else if (document.fullscreenEnabled) void this.frame.requestFullscreen();
    // A frame's window is no larger than the frame.
    else if (FRAMED) this.mirror.fillScreen().catch(() => this.fillWindow(true));
    else this.fillWindow(true);
  }

  fillWindow(filling: boolean): void {
    this.filling = this.frame.classList.toggle("filling", filling);
  }
}
