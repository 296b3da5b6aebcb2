import type { Api, Lecture } from "../api.js";

const MOST_KEPT = 100;

/**
 * The small pictures over the bar. It fetches one at a time, and only the latest that is wanted,
 * so a drag takes little of the link from the lecture.
 */
export class Thumbnails {
  /** By frame. One that failed is null until the student points elsewhere. */
  private readonly kept = new Map<number, ImageBitmap | null>();
  private loading = false;

  constructor(private readonly api: Api) {}

  /** Absent while it loads, and null if there is none. */
  at({ id, thumbnail_interval: interval }: Lecture, frame: number): ImageBitmap | null | undefined {
    if (!interval) return null;
    const first = frame - (frame % interval);
    if (!this.kept.has(first) && !this.loading) void this.load(id, first);
    return this.kept.get(first);
  }

  private async load(lecture: number, frame: number): Promise<void> {
    this.loading = true;
    const picture = await this.api
      .blob(`lectures/${lecture}/thumbnail?frame=${frame}`)
      .then((file) => createImageBitmap(file))
      .catch(() => null);
    for (const [old, its] of this.kept)
      if (!its || this.kept.size >= MOST_KEPT) this.kept.delete(old);
    this.kept.set(frame, picture);
    this.loading = false;
  }
}
