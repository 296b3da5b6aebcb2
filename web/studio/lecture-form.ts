import type { Lecture } from "./client.js";
import { part } from "./page.js";

/** What one of the editor's forms holds, from when a lecture is opened until it is left. */
export class LectureForm {
  /** The lecture that the form's values were made from. */
  basis!: Lecture;
  private saved = "";
  /** The values of each save that is under way. */
  private readonly sent: string[] = [];
  /** Puts back what the fields held at the latest save. */
  private retype = (): void => undefined;

  constructor(
    private readonly selector: string,
    private readonly fill: (lecture: Lecture) => void,
    lecture: Lecture,
  ) {
    this.show(lecture);
  }

  get unsaved(): boolean {
    return this.values() !== (this.sent.at(-1) ?? this.saved);
  }

  /** Shows a newer state of the lecture, but never over what the teacher has typed. */
  offer(lecture: Lecture): void {
    if (this.sent.length === 0 && !this.unsaved) this.show(lecture);
  }

  /** Notes the values of this moment as sent. The result makes the change, when its turn comes. */
  sending(change: (basis: Lecture) => Promise<Lecture>): () => Promise<Lecture> {
    const values = this.values();
    this.sent.push(values);
    const typed = [...part<HTMLFormElement>(this.selector).elements].map((element) => {
      const { value, checked } = element as HTMLInputElement;
      return () => Object.assign(element, { value, checked });
    });
    this.retype = () => typed.forEach((restore) => restore());
    return async () => {
      this.basis = await change(this.basis).finally(() => this.sent.shift());
      this.saved = values;
      return this.basis;
    };
  }

  /** Takes up a save that failed after its form was left, but never over what has been typed since. */
  resume(failed: LectureForm): void {
    if (this.sent.length > 0 || this.unsaved) return;
    [this.basis, this.saved] = [failed.basis, failed.saved];
    failed.retype();
  }

  private show(lecture: Lecture): void {
    this.fill(lecture);
    [this.basis, this.saved] = [lecture, this.values()];
  }

  private values(): string {
    return JSON.stringify([...new FormData(part<HTMLFormElement>(this.selector))]);
  }
}
