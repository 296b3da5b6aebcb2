import type { Api, Lecture } from "../player/api.js";
import { shareAt } from "./looks.js";

const MOST_IN_A_REQUEST = 48;

/** The latest in a lecture. `time` is when it was saved, in seconds since 1970. */
interface Place {
  frame: number;
  viewing: number;
  time: number;
}

/** How far the student is in each lecture. It asks the store once for each, until `doubt`. */
export class Progress {
  private readonly places = new Map<number, Place | null>();
  private readonly known = new Set<number>();
  private doubts = 0;
  private asking = Promise.resolve();

  constructor(private readonly api: Api) {}

  /** From 0 to 1. */
  shareOf(lecture: Lecture): number {
    return shareAt(lecture, this.places.get(lecture.id));
  }

  frameIn({ id }: Lecture): number {
    return this.places.get(id)?.frame ?? 0;
  }

  /** The latest first. */
  unfinished<Listed extends Lecture>(lectures: Listed[]): Listed[] {
    const timeOf = ({ id }: Lecture): number => this.places.get(id)!.time;
    return lectures
      .filter((lecture) => this.shareOf(lecture) % 1 > 0)
      .sort((a, b) => timeOf(b) - timeOf(a));
  }

  /** For this page's player, whose last save may still be on its way. */
  note(lecture: number, frame: number, viewing: number): void {
    const times = [...this.places.values()].map((place) => place?.time ?? 0);
    this.places.set(lecture, { frame, viewing, time: Math.max(Date.now() / 1000, ...times) + 1 });
    this.known.add(lecture);
  }

  /** The student may have watched somewhere else: that lecture, or any. */
  doubt(lecture?: number): void {
    this.doubts++;
    if (lecture === undefined) this.known.clear();
    else this.known.delete(lecture);
  }

  /** What cannot be had now is asked for at the next call. */
  learn(lectures: Lecture[]): Promise<void> {
    return (this.asking = this.asking.then(() => this.ask(lectures)).catch(() => undefined));
  }

  private async ask(lectures: Lecture[]): Promise<void> {
    const unknown = lectures.map(({ id }) => id).filter((id) => !this.known.has(id));
    const { doubts } = this;
    while (unknown.length > 0) {
      const path = `places?lectures=${unknown.splice(0, MOST_IN_A_REQUEST).join()}`;
      const { places } = await this.api.json<{ places: Record<string, Place | null> }>(path);
      for (const [id, place] of Object.entries(places)) {
        if (!this.known.has(Number(id))) this.places.set(Number(id), place);
        if (doubts === this.doubts) this.known.add(Number(id));
      }
    }
  }
}
