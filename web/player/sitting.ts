import { type Api, continuable, firstFrame, type Lecture, resumedAt, type Start } from "./api.js";
import type { Departures, Saving } from "./core/departures.js";
import { type Offer, OtherPlaces } from "./core/other-places.js";
import { PostedViewing } from "./core/posted-viewing.js";
import type { KeptPlace, Message } from "./core/protocol.js";
import { type Device, type Saver, type SaverOptions, type Stamp, stampOf } from "./core/saver.js";

const TICK_MS = 250;
const TOKEN_CHECK_MS = 5000;

export const CLOCKS = {
  now: () => performance.now(),
  wallTime: () => Date.now(),
  random: () => Math.random(),
};

export interface SittingOptions {
  /** Absent means where the student left off. */
  frame?: number;
  /** That is the latest place which is no glance, if there is one. */
  skipsGlances?: boolean;
  departures: Departures;
  /** See `Save`. */
  client?: number;
  /** The viewings whose offers the student has closed in this browser. */
  putAway?: number[];
  /** The element has been loaded again, and goes on with the viewing that has come to `frame`. */
  earlier?: Saver;
}

/**
 * One student's place in one element's lecture, whichever way that plays: where it starts, which kept
 * place that continues, and as which device it saves. It also keeps the token fresh.
 */
export class Sitting {
  readonly others: OtherPlaces;
  /** Where the student or the page has asked to be. Absent leaves that to the store. */
  asked?: number;
  device?: Device;
  /** Saves while the sitting has no viewing with a WebSocket. */
  posted?: PostedViewing;
  /** Whether the lecture plays meanwhile. */
  playing = (): boolean => false;
  /** The store has answered, so no places means that the student has none. */
  placesKnown: boolean;
  /** The kept place from which the student has come to `asked`. */
  private askedFrom?: number;
  private stamp?: Stamp;
  private closed = false;
  /** Names this student's place in this lecture. */
  private readonly record: string;
  private readonly timers: number[];

  constructor(
    readonly api: Api,
    public lecture: Lecture,
    start: Start,
    private readonly options: SittingOptions,
  ) {
    this.record = JSON.stringify([api.server, api.student, lecture.id]);
    const cut = { first: firstFrame(lecture), frames: lecture.frames };
    this.others = new OtherPlaces(cut, start.places ?? [], options.putAway);
    this.placesKnown = start.places !== undefined;
    this.stamp = stampOf(start.clock, CLOCKS);
    const { frame, earlier } = options;
    if (frame !== undefined) this.startAt(frame);
    if (earlier && continuable(lecture, frame) !== undefined) this.postFor(earlier);
    this.timers = [
      window.setInterval(() => this.tick(), TICK_MS),
      window.setInterval(() => this.closed || api.renewTokenIfExpiring(), TOKEN_CHECK_MS),
    ];
  }

  /** Where a first viewing starts. Absent leaves that to the store. */
  get chosen(): number | undefined {
    const unsaved = this.left?.saver.unsettled;
    return this.asked ?? (unsaved === undefined ? undefined : resumedAt(this.lecture, unsaved));
  }

  /** The same, as far as the page knows the store's places. */
  get start(): number {
    return this.chosen ?? resumedAt(this.lecture, this.from);
  }

  /** The kept place from which a first play continues. The store may have a newer one by then. */
  get from(): number | undefined {
    if (this.asked !== undefined) return this.askedFrom;
    const { left, others } = this;
    if (!left) return (this.progress ?? others.kept[0])?.frame;
    const { id, from } = left.device;
    return others.kept.find(({ viewing }) => viewing === id)?.frame ?? from;
  }

  /** Before a play. A step `from` a kept place still continues that one. */
  startAt(frame: number, from?: number): void {
    const { lecture } = this;
    this.asked = Math.min(Math.max(Math.round(frame), firstFrame(lecture)), lecture.frames);
    this.askedFrom = continuable(lecture, from);
  }

  /** The student's other places, the latest first, for one whose own is at `position`. */
  offers(position: number): Offer[] {
    const { device } = this;
    const stored = device?.id !== undefined && device.from === undefined;
    return this.others.offers(position, device?.id, stored ? undefined : this.from);
  }

  /** The next play begins another viewing there, so the place that is left is kept too. */
  takeOffer(frame: number): void {
    this.posted?.keepPlace();
    this.leave();
    this.others.leaveViewing();
    this.startAt(frame, frame);
  }

  /** Learns the student's places, if the answer has them. */
  async lookUp(speed: number): Promise<Start> {
    const { kept } = this.others;
    const start = await this.api.start(this.lecture.id, speed);
    const { places, clock } = start;
    this.stamp = stampOf(clock, CLOCKS) ?? this.stamp;
    // The answer to a save may have overtaken it.
    if (places && kept === this.others.kept) {
      this.placesKnown = true;
      this.others.learn(places, places.length > 0 && places[0]!.viewing === this.device?.id);
    }
    return start;
  }

  /** For the sitting's next viewing. Its answers name the other places while it `isPresent`. */
  saverOptions(isPresent: () => boolean): Omit<SaverOptions, "playing"> {
    const { departures, client } = this.options;
    const { others } = this;
    if (!this.device) this.use(departures.deviceOf(this.asked === undefined && this.left));
    return {
      device: this.device!,
      client,
      recording: this.lecture.untrimmed_recording,
      stamp: this.stamp,
      isGlance: (place) => others.kept.some(({ frame, glance }) => glance && frame === place),
      onPlaces: (places, first) => isPresent() && others.learn(places, first),
    };
  }

  /** Saves over HTTP from now on: as that viewing did, which is no press, or as a new one. */
  postFor(earlier?: Saver): PostedViewing {
    if (earlier) this.use(earlier.device);
    const posted: PostedViewing = new PostedViewing(CLOCKS, {
      ...this.saverOptions(() => posted === this.posted),
      earlier,
      from: () => this.from,
      playing: () => this.playing(),
      post: (saver) => this.post(saver),
    });
    return (this.posted = posted);
  }

  /** A viewing with a WebSocket has taken over its saver. */
  endPosting(): void {
    this.posted?.abandon();
    this.posted = undefined;
  }

  /** Sends the save that is due over HTTP. False if no edge has stored or judged it. */
  async post(saver: Saver): Promise<boolean> {
    const save = saver.take();
    if (!save) return true;
    const path = `lectures/${this.lecture.id}/place?viewing=${saver.device.id}`;
    const answer = await this.api
      .post<Message<"saved" | "unsaved" | "ticket">>(path, { type: "save", ...save })
      .catch(() => undefined);
    if (answer) saver.onAnswer(answer);
    else saver.onLinkChanged(false);
    return answer !== undefined;
  }

  /** It stops, and waits for the answer to its last save. */
  retire(viewing: Saving): void {
    this.options.departures.add(this.record, viewing);
  }

  /** Undoes `retire`. */
  recall(viewing: Saving): void {
    this.options.departures.recall(viewing);
    this.use(viewing.device);
  }

  close(): void {
    this.closed = true;
    this.api.leaveLecture();
    this.leave();
  }

  /** The page's last viewing of the lecture, if that is where the student left off and is unsaved. */
  private get left(): Saving | undefined {
    const left = this.options.departures.unsaved(this.record);
    return left?.saver.glancing && this.progress ? undefined : left;
  }

  /** The place that is preferred to any glance, if there is one. */
  private get progress(): KeptPlace | undefined {
    if (!this.options.skipsGlances) return undefined;
    const place = this.others.kept.find(({ glance }) => !glance);
    return continuable(this.lecture, place?.frame) === undefined ? undefined : place;
  }

  private use(device: Device | undefined): void {
    this.options.departures.changeDevice(this.device, device);
    this.device = device;
  }

  private leave(): void {
    if (this.posted) this.retire(this.posted);
    this.posted = undefined;
    this.use(undefined);
  }

  private tick(): void {
    const { departures } = this.options;
    this.posted?.tick();
    departures.tick(this.posted);
    if (this.closed && departures.settled) this.timers.forEach((timer) => clearInterval(timer));
  }
}
