import type { Api } from "../player/api.js";

/**
 * Loads the cards' posters one at a time. All at once, they would take a slow link from the
 * lecture that is playing, and none would arrive within its time limit.
 */
export class Posters {
  /** By the image that lacks one, its lecture. */
  private readonly missing = new Map<HTMLImageElement, number>();
  private loading = false;

  constructor(private readonly api: Api) {}

  want(image: HTMLImageElement, lecture: number): void {
    this.missing.set(image, lecture);
  }

  /** Call once the cards are on the page. A poster that fails is tried again at the next call. */
  async load(): Promise<void> {
    if (this.loading) return;
    this.loading = true;
    for (const [image, lecture] of this.missing) {
      try {
        if (image.isConnected) await this.show(image, lecture);
        this.missing.delete(image);
      } catch (error) {
        console.error(error);
      }
    }
    this.loading = false;
  }

  private async show(image: HTMLImageElement, lecture: number): Promise<void> {
    image.src = URL.createObjectURL(await this.api.blob(`lectures/${lecture}/poster`));
    await image.decode().finally(() => URL.revokeObjectURL(image.src));
    image.hidden = false;
  }
}
