import type { Environment } from "./environment.js";
import { Path } from "./path.js";
import { nominalPeriod, type Route } from "./protocol.js";
import { SUSPICION_MS } from "./timing.js";

const FORMER_EDGES_KEPT = 3;

/** The owner and the successors for a frame, by a route that is `age` old. */
export function edgesFor(route: Route, frame: number, age: number): string[] {
  const moved = frame - age / nominalPeriod(route.speed);
  const phase = ((moved % route.frames) + route.frames) % route.frames;
  const band = route.bands.filter(({ start }) => start <= phase).at(-1) ?? route.bands.at(-1);
  const edges = band?.edges ?? [];
  if (!route.owners) return edges;
  const { prefix, suffix, names, steps } = route.owners;
  let start = 0;
  const begun = steps.filter((step) => (start += step) <= phase).length || steps.length;
  const owner = `${prefix}${names.split(" ")[begun - 1]}${suffix}`;
  return owner === edges[0] ? edges : [owner];
}

// A long route names fewer for each band, and two dead edges and a full one would use them up.
const LEAST_CHOICES = 4;
// A victim has time to try so many edges.
const MOST_CHOICES = 12;

export interface Choices {
  edges: string[];
  /** Those of them that are asked only while no edge has answered. */
  fallbacks: string[];
}

/** What the player knows about one lecture's edges. */
export class Routes {
  /** The quickest handshake so far: the time in which a new connection can get an answer. */
  handshake: number;
  /** Until one has been timed, `handshake` is a guess. */
  timed = false;
  readonly path: Path;
  private readonly bySpeed = new Map<number, { route: Route; received: number }>();
  private readonly suspectedAt = new Map<string, number>();
  // A route can be 10 s old, and may then name a dead edge alone while a drained one is back.
  private former: string[] = [];

  constructor(
    private readonly environment: Environment,
    private latest: Route,
    /** From a handover's request to its answer, on an open connection. */
    public roundTrip: number,
  ) {
    this.path = new Path(roundTrip);
    this.handshake = 2 * roundTrip;
    this.learn(latest);
  }

  noteHandshake(handshake: number): void {
    this.timed = true;
    this.handshake = Math.min(this.handshake, handshake);
    this.roundTrip = Math.min(this.roundTrip, handshake / 2);
  }

  learn(route: Route): void {
    const before = [...this.all(), ...this.former];
    this.latest = route;
    const named = this.all();
    this.former = before.filter((edge) => !named.includes(edge)).slice(0, FORMER_EDGES_KEPT);
    this.bySpeed.set(route.speed, { route, received: this.environment.now() });
  }

  /** Moves an edge that has just failed to the end of the line for a while. */
  suspect(edge: string): void {
    this.suspectedAt.set(edge, this.environment.now());
  }

  trust(edge: string): void {
    this.suspectedAt.delete(edge);
  }

  suspects(edge: string): boolean {
    return this.suspicion(edge, this.environment.now()) > 0;
  }

  /** For how much longer the edge is suspected. */
  suspicion(edge: string, now: number): number {
    return Math.max((this.suspectedAt.get(edge) ?? -Infinity) + SUSPICION_MS - now, 0);
  }

  choose(frame: number, speed: number, present?: string): string[] {
    return this.choices(frame, speed, present).edges;
  }

  /**
   * The owner, the `present` edge, which is its quickest rival, the successors, former edges and the
   * fallbacks, with suspects last. Any edge serves, so another speed's route will do. A player that is
   * `unheard` tries one fallback in each round. One that is `fleeing` from its edge may have a shelter
   * to ask first.
   */
  choices(
    frame: number,
    speed: number,
    present?: string,
    unheard = false,
    fleeing = false,
  ): Choices {
    const now = this.environment.now();
    const { route, received } = this.bySpeed.get(speed) ?? { route: this.latest, received: now };
    let routed = edgesFor(route, frame, now - received);
    if (fleeing && route.sender && route.shelter && routed[0] !== route.sender)
      routed = [...new Set([route.shelter, ...routed])];
    const usual = [...new Set([...routed, ...this.all()])].slice(0, MOST_CHOICES);
    let fallbacks = usual
      .splice(Math.max(routed.length, LEAST_CHOICES))
      .filter((edge) => edge !== present);
    if (unheard)
      fallbacks = fallbacks.splice(Math.floor(this.environment.random() * fallbacks.length), 1);
    const edges = [
      ...new Set(usual.slice(0, 1).concat(present ?? [], usual, this.former, fallbacks)),
    ];
    edges.sort((one, other) => this.suspicion(one, now) - this.suspicion(other, now));
    return { edges, fallbacks };
  }

  all(): string[] {
    return [
      ...new Set(
        this.latest.bands.flatMap((band) => band.edges).concat(this.latest.fallbacks ?? []),
      ),
    ];
  }
}
