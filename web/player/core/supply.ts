type State =
  | "steady" // Frames flow, or none are wanted.
  | "patient" // It plays from memory, and waits for a stream to pass.
  | "interrupted" // An edge is finding it another stream.
  | "patient victim" // Both.
  | "lost" // Its frames have stopped, and no edge is finding more.
  | "gone back"; // It has left its stream, as the store has no quorum.

/** What a viewing waits for from the cluster. src/tools/player/supply.h has the same states. */
export class Supply {
  private state: State = "steady";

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

  reset(): void {
    this.state = "steady";
  }

  beginPatience(): void {
    this.state = "patient";
  }

  endPatience(): void {
    if (this.patient) this.state = this.interrupted ? "interrupted" : "steady";
  }

  interrupt(): void {
    this.state = this.patient ? "patient victim" : "interrupted";
  }

  /** A jump takes the place of the run that failed. */
  startAgain(): void {
    this.state = this.patient ? "patient" : "steady";
  }

  lose(): void {
    this.state = "lost";
  }

  goBack(): void {
    this.state = this.interrupted ? "lost" : "gone back";
  }

  /** An edge feeds the viewing again. */
  regain(): void {
    if (this.lost) this.state = this.interrupted ? "interrupted" : "steady";
  }

  /** `held` frames were at the edge before its stream server failed. */
  onFrames(held: boolean): void {
    this.state = held ? "interrupted" : "steady";
  }
}
