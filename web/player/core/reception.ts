import { Arrivals } from "./arrivals.js";
import type { Environment } from "./environment.js";
import type { Link } from "./link.js";
import type { Path } from "./path.js";
import {
  type Frames,
  type Message,
  NORMAL_SPEED,
  type Play,
  STANDARD_RENDITION,
} from "./protocol.js";
import { REPORT_EVERY_MS, SCREEN_ALLOWANCE_MS } from "./timing.js";

/** Follows the frames of the latest admission, and tells the edge how they arrive. */
export class Reception {
  next = 0;
  /** Of the latest frames. */
  stream = 0;
  shared = false;
  /** The edge asks for `seen` with each save. */
  reportsSeen = false;
  rendition = STANDARD_RENDITION;
  /** The edge's advice on when to leave this stream. */
  waitForCompany?: number;
  /** The admission was for an action of the viewer's, and has brought no frame. */
  owesFirstFrame = false;
  /** The parts of a lead-in so far. */
  leadIn?: Frames;
  private speed = NORMAL_SPEED;
  private readonly arrivals = new Arrivals();
  /** The edge was last asked to gain time, and may be asked again at `againAt`. */
  private hurry = { asked: false, againAt: -Infinity };

  constructor(
    private readonly environment: Environment,
    private readonly path: Path,
  ) {}

  onAdmitted(play: Play, admitted: Message<"admitted">, link: Link): void {
    const recovery = play.reason === "recover";
    this.speed = play.speed;
    this.reportsSeen = admitted.seen === true;
    // Companions gather before the first frame, which leaves time for these to arrive.
    if (recovery) {
      this.goOnFrom(admitted.frame);
      this.sendHolds(link);
    }
    this.arrivals.onAdmitted(this.environment.now(), admitted, recovery || play.switching === true);
    this.beginAt(admitted.frame);
    this.hurry.againAt = -Infinity;
    this.shared = false;
    this.waitForCompany = undefined;
    this.rendition = play.rendition ?? STANDARD_RENDITION;
    this.owesFirstFrame = !recovery && !play.patience_ms && !play.switching;
    // The old stream's companions are somewhere else now.
    if (!recovery && play.feed !== false) this.stream = 0;
  }

  onHandedOver(admitted: Message<"admitted">): void {
    this.arrivals.onAdmitted(this.environment.now(), admitted, true);
    this.waitForCompany = undefined;
  }

  /** After a failure, the same run goes on from this frame, which may be an earlier one. */
  goOnFrom(frame: number): void {
    this.arrivals.renumber(frame - this.next);
    this.beginAt(frame);
  }

  private beginAt(frame: number): void {
    this.next = frame;
    this.leadIn = undefined;
    this.path.beginRun();
  }

  onLeadIn(part: Frames): void {
    if (this.leadIn) this.leadIn.payloads.push(...part.payloads);
    else this.leadIn = part;
  }

  /** False if they are out of order. `own` is false unless they came on `present`. */
  onFrames(frames: Frames, own: boolean, present: Link): boolean {
    const { leadIn } = this;
    const ledIn = !leadIn || leadIn.first + leadIn.payloads.length === frames.first;
    if (frames.first !== this.next || !ledIn) return false;
    this.leadIn = undefined;
    this.next += frames.payloads.length;
    this.owesFirstFrame = false;
    this.stream = frames.stream;
    this.shared = frames.shared;
    const now = this.environment.now();
    const delay = this.arrivals.onFrames(now, frames, own);
    if (delay !== undefined) this.path.noteDelay(now, delay);
    for (const late of this.arrivals.takeReports(now)) present.send(late);
    return true;
  }

  sendHolds(link: Link): void {
    for (const holds of this.arrivals.takeHolds(this.environment.now(), this.speed))
      link.send(holds);
  }

  /** Asks a stream of the viewer's own to run fast while the cushion lacks much. */
  noteShortfall(shortfall: number, link: Link): void {
    const now = this.environment.now();
    if (now < this.hurry.againAt) return;
    // A class would always have somebody in a hurry, and could then never wait for another.
    const asked = shortfall > SCREEN_ALLOWANCE_MS && !this.shared;
    if (!asked && !this.hurry.asked) return;
    this.hurry = { asked, againAt: now + REPORT_EVERY_MS };
    link.send({ type: "hurry", ms: asked ? Math.round(shortfall) : 0 });
  }
}
