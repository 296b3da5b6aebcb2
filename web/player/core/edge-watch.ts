import type { Environment } from "./environment.js";
import type { Link } from "./link.js";
import { Wait } from "./pacing.js";
import type { Routes } from "./routes.js";
import {
  BEAT_MS,
  HEDGE_MS,
  IDLE_SILENCE_MS,
  PATIENT_BEAT_MS,
  RECOVERY_MS,
  SAVE_ANSWER_MS,
  SILENCE_MS,
  STANDBY_BEAT_MS,
  STANDBY_LEAD_MS,
} from "./timing.js";

// The next part of a lead-in may take this many times as long as all before it.
const LEAD_IN_SLACK = 4;

/**
 * Times what the present edge owes, and says when to doubt it and when to leave it. A slow link is
 * as silent as a dead edge, so a doubted edge gets a rival and stays.
 */
export class EdgeWatch {
  doubted = false;
  /** The edge owes one even if a rival's refusal ends the request first. */
  expectsAnswer = false;
  /** The edge may put off the first frame until then. */
  private patientUntil = -Infinity;
  private firstFrame?: { admitted: number; due: number; wait: Wait; limit: number };
  /** For so long the edge has owed a save's answer, and given none. */
  private saveWait?: Wait;
  private lastSave = 0;
  private admittedAt = 0;
  private answerBy = Infinity;
  /** Until then answers may queue behind a lead-in, or behind the frames that it has held up. */
  private backlogUntil = -Infinity;
  /** Each lengthens the wait, so that even one frame that takes seconds gets through in the end. */
  private doubtsInARow = 0;
  private standingBy = false;
  private standbyDue = Infinity;
  /** Spreads the dials of one silence. */
  private turn = 0;

  constructor(
    private readonly environment: Environment,
    private readonly routes: Routes,
  ) {}

  isLost(link: Link): boolean {
    // An edge answers a save even with no quorum, so one that does not may have gone deaf.
    const late = this.saveWait?.exceeds(SAVE_ANSWER_MS + this.routes.path.delay) ?? false;
    const deaf = late && this.environment.now() > this.backlogUntil;
    return deaf || link.silence.exceeds(IDLE_SILENCE_MS);
  }

  /** For an edge that owes frames or an answer. */
  isOverdue(link: Link, flowing: boolean): boolean {
    const silent = link.silence.exceeds(this.silenceLimit(link, flowing));
    return (
      !this.doubted && (silent || this.firstFrame?.wait.exceeds(this.firstFrame.limit) === true)
    );
  }

  /**
   * True when it is time to see to the standby, if the edge has asked for one: now and then, and once
   * in each silence.
   */
  takeStandbyTurn(link: Link, flowing: boolean, willStall: boolean): boolean {
    const now = this.environment.now();
    if (now >= this.standbyDue) {
      this.standbyDue = now + STANDBY_BEAT_MS;
      return (this.standingBy = true);
    }
    if (this.standbyDue === Infinity || this.standingBy || !flowing) return false;
    // Screens that will stall go first. They are most, so they have two thirds of the time.
    const lead = willStall ? STANDBY_LEAD_MS - 2 * this.turn : this.turn;
    return (this.standingBy = link.briefSilence.exceeds(this.silenceLimit(link, flowing) - lead));
  }

  /** The wait keeps a herd's standbys apart from its arrival, and from each other. */
  wantStandby(wanted: boolean): void {
    const now = this.environment.now();
    if (!wanted) this.standbyDue = Infinity;
    if (!wanted || (this.standbyDue < Infinity && this.standbyDue > now + BEAT_MS)) return;
    this.standbyDue = now + BEAT_MS + this.environment.random() * (STANDBY_BEAT_MS - BEAT_MS);
    this.turn = (this.environment.random() * STANDBY_LEAD_MS) / 3;
  }

  get wantsStandby(): boolean {
    return this.standbyDue < Infinity;
  }

  onHeard(): void {
    this.standingBy = this.expectsAnswer = false;
  }

  doubt(): void {
    this.doubted = true;
    this.doubtsInARow++;
    this.firstFrame = this.saveWait = undefined;
  }

  trust(): void {
    this.doubted = false;
  }

  onLinkChanged(): void {
    this.standingBy = this.doubted = this.expectsAnswer = false;
    this.patientUntil = -Infinity;
    this.saveWait = undefined;
  }

  onSaveSent(sequence: number): void {
    this.lastSave = sequence;
    this.saveWait ??= new Wait(this.environment);
  }

  /** `answerBy` is Infinity if no action waits for the first frame. */
  onAdmitted(answerBy: number, patience = 0): void {
    this.answerBy = answerBy;
    this.admittedAt = this.environment.now();
    this.patientUntil = this.admittedAt + patience;
  }

  onSaveAnswered(sequence: number): void {
    this.saveWait &&= sequence < this.lastSave ? new Wait(this.environment) : undefined;
  }

  /** With no time, it is not wanted. */
  expectFirstFrame(dueIn?: number): void {
    const now = this.environment.now();
    this.firstFrame = undefined;
    if (dueIn !== undefined && this.doubtsInARow === 0) this.awaitFirstFrame(now, now + dueIn);
  }

  /** A part of the first frame's lead-in shows how fast the link is. */
  onLeadIn(): void {
    const now = this.environment.now();
    this.backlogUntil = now + LEAD_IN_SLACK * (now - this.admittedAt);
    if (!this.firstFrame) return;
    const { admitted, due } = this.firstFrame;
    this.awaitFirstFrame(admitted, Math.max(due, now + LEAD_IN_SLACK * (now - admitted)));
  }

  onFrames(): void {
    this.firstFrame = undefined;
    this.patientUntil = -Infinity;
    this.doubtsInARow = 0;
  }

  private silenceLimit(link: Link, flowing: boolean): number {
    const usual =
      Math.max(this.routes.path.silenceLimit(link.gap), link.overdueAfter) +
      this.doubtsInARow * SILENCE_MS;
    const patient = flowing && link.heard + RECOVERY_MS < this.patientUntil;
    return patient ? Math.max(usual, PATIENT_BEAT_MS + SILENCE_MS) : usual;
  }

  private awaitFirstFrame(admitted: number, due: number): void {
    // It shares what is left of the action's time with a rival, unless none could answer in that.
    const [left, least] = [this.answerBy - due - this.routes.handshake, HEDGE_MS / 4];
    const hedge = left < least ? HEDGE_MS : Math.min(Math.max(left / 2, least), HEDGE_MS);
    const limit = due - this.environment.now() + hedge;
    this.firstFrame = { admitted, due, wait: new Wait(this.environment), limit };
  }
}
