import { parseTime } from "./ui/time.js";

/** The page's `?t=`, and the lecture that was first opened under it. All elements share this. */
let link: { time: string | null; lecture: string } | undefined;

/**
 * The moment at which the page wants a lecture to start. It belongs to one lecture: in the next
 * one it would overwrite the student's place.
 */
export class StartMoment {
  /** With no `lecture` yet, it goes to the next one that is asked about. */
  private wish?: { frame?: number; lecture: string | null };

  set(frame: number | undefined, lecture: string | null): void {
    this.wish = { frame, lecture };
  }

  /** Once the lecture has played, it goes on from the student's place if it is loaded again. */
  spend(lecture: string): void {
    if (this.frameFor(lecture) !== undefined) this.set(undefined, lecture);
  }

  frameFor(lecture: string): number | undefined {
    const query = new URLSearchParams(location.search);
    const time = query.get("t");
    if (link?.time !== time) link = { time, lecture };
    if (this.wish && (this.wish.lecture ??= lecture) !== lecture) this.wish = undefined;
    if (this.wish) return this.wish.frame;
    return (query.get("t_lecture") ?? link.lecture) === lecture ? parseTime(time) : undefined;
  }
}
