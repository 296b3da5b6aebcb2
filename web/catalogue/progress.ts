import { type Api, delay, firstFrame, HttpError, type Lecture } from "../player/api.js";
import { Backoff } from "../player/core/pacing.js";
import { messageForFinalError } from "../player/ui/messages.js";

const MOST_IN_A_REQUEST = 48;
// A class that comes at once asks an edge for more than it tells in a second.
const ASK_AGAIN_MS = 300;
const TURN_WITHIN_MS = 20_000;

/** The latest in a lecture that is no glance, if there is one. `time` is when it was saved, in seconds since 1970. */
interface Place {
  frame: number;
  time: number;
  glance?: boolean;
  /** The student's viewings together have played nine tenths of the lecture. */
  watched?: boolean;
}

interface Answer {
  places: Record<string, Place | null>;
  /** The lectures for which the store has no quorum. */
  unknown?: number[];
}

/** "skipped through" has come to the end, and has not played enough to be watched. */
export type Standing = "new" | "begun" | "skipped through" | "watched";

/** How far the student is in each lecture. It asks the store once for each, until `doubt`. */
export class Progress {
  private readonly places = new Map<number, Place | null>();
  private readonly known = new Set<number>();
  /** The store was asked about these, and could not say. */
  private readonly unanswered = new Set<number>();
  /** This page's player knows these places better than the store. */
  private readonly noted = new Set<number>();
  /** These are in doubt only as time has passed, which is worth no wait for a turn. */
  private readonly routine = new Set<number>();
  /** Calls of `recheck` since the student last touched the page. */
  private untouched = 0;
  private doubts = 0;
  private asking = Promise.resolve();

  constructor(private readonly api: Api) {}

  standingIn(lecture: Lecture): Standing {
    if (this.places.get(lecture.id)?.watched) return "watched";
    const frame = this.frameIn(lecture);
    if (frame <= firstFrame(lecture)) return "new";
    return frame < lecture.frames ? "begun" : "skipped through";
  }

  frameIn({ id }: Lecture): number {
    return this.places.get(id)?.frame ?? 0;
  }

  /** The latest first, but those that the student has only glanced at come last. */
  unfinished<Listed extends Lecture>(lectures: Listed[]): Listed[] {
    const timeOf = ({ id }: Lecture): number => this.places.get(id)!.time;
    const glanced = ({ id }: Lecture): number => Number(this.places.get(id)!.glance ?? false);
    return lectures
      .filter((lecture) => this.standingIn(lecture) === "begun")
      .sort((a, b) => glanced(a) - glanced(b) || timeOf(b) - timeOf(a));
  }

  /** What it says of one of these is missing, or may be out of date. */
  failedFor(lectures: Lecture[]): boolean {
    return lectures.some(({ id }) => this.unanswered.has(id));
  }

  /** For this page's player, whose place is no glance, and whose last save may still be on its way. */
  note(lecture: number, frame: number): void {
    const times = [...this.places.values()].map((place) => place?.time ?? 0);
    const time = Math.max(Date.now() / 1000, ...times) + 1;
    this.places.set(lecture, { watched: this.places.get(lecture)?.watched, frame, time });
    this.noted.add(lecture);
  }

  /** The student may have watched somewhere else: that lecture, or any. */
  doubt(lecture?: number): void {
    this.doubts++;
    if (lecture === undefined) {
      this.routine.clear();
      return this.known.clear();
    }
    for (const set of [this.known, this.noted, this.routine]) set.delete(lecture);
  }

  /**
   * For a timer. Only the 1st, 3rd, 7th, 15th… call since `onTouched` doubts them, or a few hundred
   * pages that are left open would use up an edge's allowance.
   */
  recheck(lectures: Lecture[]): void {
    if (!Number.isInteger(Math.log2(++this.untouched + 1))) return;
    for (const { id } of lectures.filter(({ id }) => this.known.has(id))) {
      this.doubt(id);
      this.routine.add(id);
    }
  }

  onTouched(): void {
    this.untouched = 0;
  }

  /** What cannot be had now is asked for at the next call. */
  learn(lectures: Lecture[]): Promise<void> {
    return (this.asking = this.asking.then(() => this.ask(lectures)));
  }

  private async ask(lectures: Lecture[]): Promise<void> {
    const unknown = lectures.map(({ id }) => id).filter((id) => !this.known.has(id));
    const { doubts } = this;
    try {
      while (unknown.length > 0) {
        const asked = unknown.slice(0, MOST_IN_A_REQUEST);
        const routine = unknown.every((id) => this.routine.has(id));
        const answer = await this.askInTurn(asked, routine);
        if (!answer) {
          for (const id of unknown) if (this.routine.delete(id)) this.known.add(id);
          return;
        }
        for (const id of asked) {
          this.unanswered.delete(id);
          this.routine.delete(id);
        }
        for (const id of answer.unknown ?? []) this.unanswered.add(id);
        for (const [id, place] of Object.entries(answer.places)) {
          this.take(Number(id), place);
          if (doubts === this.doubts) this.known.add(Number(id));
        }
        unknown.splice(0, asked.length);
      }
    } catch (error) {
      // The page has other words for a token that is refused.
      if (messageForFinalError(error) === undefined)
        for (const id of unknown) {
          this.unanswered.add(id);
          this.routine.delete(id);
        }
    }
  }

  /** A `routine` question that finds the edge busy is dropped, and has no answer. */
  private async askInTurn(lectures: number[], routine: boolean): Promise<Answer | undefined> {
    const backoff = new Backoff({ now: () => performance.now(), random: Math.random });
    for (const end = performance.now() + TURN_WITHIN_MS; ;) {
      try {
        return await this.api.json<Answer>(`places?lectures=${lectures.join()}`);
      } catch (error) {
        if (!(error instanceof HttpError) || error.status !== 429) throw error;
        if (routine) return undefined;
        const turn = backoff.afterFailure(ASK_AGAIN_MS);
        if (turn > end) throw error;
        await delay(turn - performance.now());
      }
    }
  }

  private take(lecture: number, stored: Place | null): void {
    const own = this.noted.has(lecture) && this.places.get(lecture);
    this.places.set(lecture, own ? { ...own, watched: stored?.watched } : stored);
  }
}
