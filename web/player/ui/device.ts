import { FRAMES_PER_SECOND } from "../core/protocol.js";
import type { Session } from "../session.js";
import type { Commands } from "./keys.js";

const SKIP_SECONDS = 10;

/** Keeps the screen awake while a lecture plays, and offers the system's media controls. */
export class Device {
  /** The element that played last has the page's one set of media controls. */
  private static inControl?: Device;
  private wakeLock?: Promise<WakeLockSentinel | undefined>;
  private announced = "";
  private actions: [MediaSessionAction, MediaSessionActionHandler][] = [];

  constructor(private readonly commands: Commands) {}

  /** Call whenever the session may have changed. */
  follow(session: Session | undefined): void {
    const playing = session?.paused === false;
    // A browser takes the lock from a hidden page, so it is asked for again on return.
    this.keepAwake(playing && !session.soundOnly && !document.hidden);
    if (!("mediaSession" in navigator)) return;
    if (playing && Device.inControl !== this) this.takeControl(session);
    if (Device.inControl === this) this.announce(session);
  }

  private keepAwake(wanted: boolean): void {
    if (wanted) {
      // A frame with no permission, or a phone that saves power, refuses. The lecture plays on.
      this.wakeLock ??= navigator.wakeLock?.request("screen").catch(() => undefined);
    } else {
      void this.wakeLock?.then((lock) => lock?.release());
      this.wakeLock = undefined;
    }
  }

  private takeControl(session: Session): void {
    Device.inControl = this;
    this.announced = "";
    const { commands } = this;
    navigator.mediaSession.metadata = new MediaMetadata({ title: session.lecture.title });
    this.actions = [
      ["play", () => session.paused && commands.togglePlay()],
      ["pause", () => session.pause()],
      ["seekbackward", ({ seekOffset }) => commands.skip(-(seekOffset ?? SKIP_SECONDS))],
      ["seekforward", ({ seekOffset }) => commands.skip(seekOffset ?? SKIP_SECONDS)],
      ["seekto", ({ seekTime = 0 }) => session.seek(seekTime * FRAMES_PER_SECOND)],
    ];
    for (const [action, run] of this.actions) navigator.mediaSession.setActionHandler(action, run);
  }

  private announce(session: Session | undefined): void {
    const { mediaSession } = navigator;
    if (!session) {
      Device.inControl = undefined;
      for (const [action] of this.actions) mediaSession.setActionHandler(action, null);
      mediaSession.metadata = null;
      mediaSession.playbackState = "none";
      return;
    }
    const position = Math.floor(session.position / FRAMES_PER_SECOND);
    const state = `${session.paused} ${session.speed} ${position}`;
    if (state === this.announced) return;
    this.announced = state;
    mediaSession.playbackState = session.paused ? "paused" : "playing";
    const duration = session.lecture.frames / FRAMES_PER_SECOND;
    mediaSession.setPositionState({ duration, position, playbackRate: session.speed / 100 });
  }
}
