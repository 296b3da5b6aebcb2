import type { EdgeHealth } from "./protocol.js";

type State =
  | "steady" // Frames flow, or none are wanted.
  | "patient" // It plays from memory, and waits for a stream to pass.
  | "interrupted" // An edge is finding it another stream.
  | "patient victim" // Both.
  | "lost" // Its frames have stopped, and no edge is finding more.
  | "missing" // An edge has not found the lecture, so nothing is asked while the buffer plays.
  | "gone back"; // It has left its stream, as the store has no quorum.

/** How the frames stopped. Only an edge's word shows that the trouble is not the viewer's own. */
export type Sign = "word" | "silence" | "close";

/** Whether the silent edge lets students in. Only a close puts that in question. */
type Door = "open" | "untried" | "dialled" | "shut";

/** What a viewing waits for from the cluster. src/tools/player/supply.h lacks only "missing". */
export class Supply {
  /** The edge whose silence or close is the only sign of a failure. */
  silent?: string;
  private state: State = "steady";
  private door: Door = "open";
  private explainedUntil?: number;
  /** The edge that has explained the stall, or alone can. */
  private witness?: string;

  /** The edge may be holding the first frame back. */
  get patient(): boolean {
    return this.state === "patient" || this.state === "patient victim";
  }

  /** No frame has come since a failure. */
  get interrupted(): boolean {
    return this.state === "interrupted" || this.state === "patient victim" || this.state === "lost";
  }

  /** The feed needs a `recover`. */
  get lost(): boolean {
    return this.state === "lost" || this.state === "gone back";
  }

  get victim(): boolean {
    return this.interrupted || this.lost;
  }

  /** An edge has said that the latest stall is no failure. */
  get explained(): boolean {
    return this.explainedUntil !== undefined;
  }

  /** The cluster calls the silent edge sound, and a dial is to show whether it lets students in. */
  get redialling(): boolean {
    return this.door === "dialled" && this.silent !== undefined;
  }

  get missing(): boolean {
    return this.state === "missing";
  }

  reset(): void {
    if (!this.missing) this.state = "steady";
  }

  miss(): void {
    this.state = "missing";
  }

  beginPatience(): void {
    this.state = "patient";
  }

  endPatience(): void {
    if (this.patient) this.state = this.interrupted ? "interrupted" : "steady";
  }

  interrupt(): void {
    this.suspect(undefined);
    this.silent = undefined;
    this.state = this.patient ? "patient victim" : "interrupted";
  }

  /** A jump takes the place of the run that failed. */
  startAgain(): void {
    this.state = this.patient ? "patient" : "steady";
  }

  /** `edge` may yet be cleared. Nothing that was said before a close explains it. */
  lose(edge: string, sign: Sign): void {
    if (sign === "close") {
      if (!this.interrupted || this.explained) this.silent = edge;
      this.suspect(this.silent);
      if (this.silent === edge || this.door === "dialled") this.door = "untried";
    } else if (!this.interrupted) {
      this.noteSilence(edge);
      if (sign === "word") this.silent = undefined;
    }
    this.state = "lost";
  }

  noteSilence(edge: string): void {
    this.door = "open";
    this.silent = edge;
    if (edge !== this.witness) this.suspect(edge);
  }

  /** A silence may end in a close. */
  onClosed(edge: string): void {
    if (edge === this.silent && this.door === "open") this.door = "untried";
  }

  /** It covers the present stall, and any that begins by `until`. No edge can speak for another. */
  explain(edge: string, until: number): void {
    if (this.interrupted && edge !== this.witness) return;
    this.witness = edge;
    this.explainedUntil = Math.max(this.explainedUntil ?? until, until);
  }

  /** What has been found out about a silent edge outweighs what it said before. */
  judge(edge: string | undefined, health: EdgeHealth | undefined, now: number): void {
    if (edge === undefined || edge !== this.silent) return;
    if (health === "sound") this.explain(edge, now);
    if (health === "failed") this.suspect(edge);
  }

  /**
   * The same, as a successor tells it. Returns the silent edge if that is now to be dialled, which
   * matters only to a screen that `runsOut` of video.
   */
  hearOfSilent(health: EdgeHealth | undefined, runsOut: boolean, now: number): string | undefined {
    if (this.silent === undefined || this.door === "shut") return undefined;
    const dials = runsOut && this.door === "untried" && health === "sound" && !this.explained;
    if (dials) this.door = "dialled";
    this.judge(this.silent, health, now);
    return dials ? this.silent : undefined;
  }

  /** A rejection came while another edge was in reach, so it was not the viewer's own trouble. */
  endRedial(rejected: boolean): void {
    if (!this.redialling) return;
    this.door = rejected ? "shut" : "open";
    if (rejected) this.suspect(this.silent);
  }

  onShown(now: number): void {
    if (this.interrupted || this.redialling) return;
    this.silent = undefined;
    if (now > (this.explainedUntil ?? now)) this.explainedUntil = undefined;
  }

  goBack(): void {
    this.silent = undefined;
    this.state = this.interrupted ? "lost" : "gone back";
  }

  /** An edge feeds the viewing again. */
  regain(): void {
    if (this.lost || this.missing) this.state = this.interrupted ? "interrupted" : "steady";
  }

  /** `held` frames were at the edge before its stream server failed. */
  onFrames(held: boolean): void {
    this.state = held ? "interrupted" : "steady";
  }

  private suspect(edge: string | undefined): void {
    this.witness = edge;
    this.explainedUntil = undefined;
  }
}
