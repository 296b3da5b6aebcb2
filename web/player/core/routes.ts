import type { Environment } from "./environment.js";
import { nominalPeriod, type Route } from "./protocol.js";

const SUSPICION_MS = 5000;

/** The owner and the successors for a frame, by a route that is `age` old. */
export function edgesFor(route: Route, frame: number, age: number): string[] {
  const moved = frame - age / nominalPeriod(route.speed);
  const phase = ((moved % route.frames) + route.frames) % route.frames;
  const band = route.bands.filter(({ start }) => start <= phase).at(-1) ?? route.bands.at(-1);
  return band?.edges ?? [];
}

/** What the player knows about one lecture's edges. */
export class Routes {
  /** The quickest handshake so far: the time in which a new connection can get an answer. */
  handshake: number;
  private readonly bySpeed = new Map<number, { route: Route; received: number }>();
  private readonly suspectedAt = new Map<string, number>();

  constructor(
    private readonly environment: Environment,
    private latest: Route,
    roundTrip: number,
  ) {
    this.handshake = 2 * roundTrip;
    this.learn(latest);
  }

  learn(route: Route): void {
    this.latest = route;
    this.bySpeed.set(route.speed, { route, received: this.environment.now() });
  }

  /** Moves an edge that has just failed to the end of the line for a while. */
  suspect(edge: string): void {
    this.suspectedAt.set(edge, this.environment.now());
  }

  /** Any edge serves, so another speed's route will do, and the `present` edge ends the list. */
  choose(frame: number, speed: number, present?: string): string[] {
    const now = this.environment.now();
    const { route, received } = this.bySpeed.get(speed) ?? { route: this.latest, received: now };
    const suspicion = (edge: string): number =>
      Math.max((this.suspectedAt.get(edge) ?? -Infinity) + SUSPICION_MS - now, 0);
    const edges = [...new Set(edgesFor(route, frame, now - received).concat(present ?? []))];
    return edges.sort((one, other) => suspicion(one) - suspicion(other));
  }

  all(): string[] {
    return [...new Set(this.latest.bands.flatMap((band) => band.edges))];
  }
}
