import { parseTime } from "./ui/time.js";

/** The page's `?t=`, and the lecture that was first opened under it. All elements share this. */
let link: { time: string | null; lecture: string; spentIn?: string } | undefined;

function linkedFrame(lecture: string): number | undefined {
  const query = new URLSearchParams(location.search);
  const time = query.get("t");
  const known = link?.time === time ? link : undefined;
  const owner = query.get("t_lecture") ?? known?.lecture ?? lecture;
  return owner === lecture && known?.spentIn !== lecture ? parseTime(time) : undefined;
}

/**
 * The moment at which the page wants a lecture to start. It belongs to one lecture: in the next
 * one it would overwrite the student's place.
 */
export class StartMoment {
  /** With no `lecture` yet, it goes to the next one that is opened. */
  private wish?: { frame?: number; lecture: string | null; student?: string };

  constructor(private readonly student: () => string | undefined) {}

  set(frame: number | undefined, lecture: string | null): void {
    this.wish = { frame, lecture };
  }

  /** A place that the student has come to. Unlike the page's wish, it is not the next student's. */
  keep(frame: number, lecture: string | null): void {
    this.wish = { frame, lecture, student: this.student() };
  }

  /** Once the lecture has played, it goes on from the student's place if it is loaded again. */
  spend(lecture: string): void {
    if (this.claim(lecture) !== undefined) this.set(undefined, lecture);
    if (linkedFrame(lecture) !== undefined) link!.spentIn = lecture;
  }

  /** For a lecture that is being opened. A moment that named none is now this one's. */
  claim(lecture: string): number | undefined {
    const time = new URLSearchParams(location.search).get("t");
    if (link?.time !== time) link = { time, lecture };
    if (this.wish && (this.wish.lecture ??= lecture) !== lecture) this.wish = undefined;
    return this.frameFor(lecture);
  }

  /** What that lecture would get. */
  frameFor(lecture: string): number | undefined {
    if (this.wish && (this.wish.lecture ?? lecture) === lecture) {
      const { frame, student } = this.wish;
      return student === undefined || student === this.student() ? frame : undefined;
    }
    return linkedFrame(lecture);
  }
}
