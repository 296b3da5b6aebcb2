/** The director's admin API. Times are seconds of the cluster clock. */

export interface Counts {
  admitted: number;
  refused: number;
  /** Those of the refusals that name what ran out. */
  refused_slots?: number;
  refused_processor?: number;
  refused_link?: number;
  refused_ceiling?: number;
  slow_starts: number;
  late_frames: number;
  interrupted: number;
  saved: number;
  unsaved: number;
  recovered: number;
  /** It keeps rising for as long as interrupted viewers get nothing. */
  unfed: number;
}

export interface Moment extends Counts {
  time: number;
  viewers: number;
  receiving: number;
  streams: number;
  /** Those of the streams that no edge feeds from its memory. */
  origin_streams?: number;
  /** Those receiving whose frames were later than the rate's margin, in the last 10 s. */
  held_up?: number;
  unheard_edges: number;
  /** False if an edge that is alive has not reported lately, so that the three figures are old. */
  complete?: boolean;
}

export interface ClusterNode {
  name: string;
  role: string;
  zone?: string;
  address: string;
  admin_address?: string;
  state: string;
  obstacle: string;
  /** The cause, if it is sick. */
  sickness?: string;
  used: number;
  capacity: number;
  /** What would run out first. */
  limited_by?: string;
}

export interface BusyLecture {
  lecture: number;
  speed: number;
  receiving: number;
  streams: number;
  edges: number;
}

/** What the cluster would be left with if it lost this zone now. */
export interface Zone {
  name: string;
  nodes: number;
  nodes_up: number;
  loss: "survived" | "unknown" | "short";
  /** A finding is empty if enough is left. */
  needs: { of: string; needed: number; left: number; finding: string }[];
}

export interface Status {
  director: string;
  troubles: string[];
  /** Whether every shard of the store has a quorum that an edge reaches. */
  saving: boolean;
  unheard_edges: string[];
  /** Earlier moments are too old, or another director's, whose counts have another origin. */
  history_from: number;
  totals: Moment;
  lectures: BusyLecture[];
  zones: Zone[];
  nodes: ClusterNode[];
}

export interface Sighting {
  id: number;
  edge: string;
  speed: number;
  time: number;
  position: number;
  length: number;
  viewers: number;
}

export class Unauthorized extends Error {}

export class NotElected extends Error {
  /** `elected` is the elected director's admin address, if this one knows it. */
  constructor(readonly elected?: string) {
    super("This director is not the elected one.");
  }
}

export async function get<Answer>(path: string, token: string): Promise<Answer> {
  // No token has other characters or is longer, and fetch would fail on some such.
  if (!/^[\w.-]{1,8192}$/.test(token)) throw new Unauthorized();
  const response = await fetch(`v1/admin/${path}`, {
    headers: { Authorization: `Bearer ${token}` },
    signal: AbortSignal.timeout(3000),
  });
  if (response.status === 401 || response.status === 403) throw new Unauthorized();
  if (response.status === 503) {
    throw new NotElected(((await response.json()) as { elected?: string }).elected);
  }
  if (!response.ok) throw new Error(`HTTP status ${response.status}`);
  return (await response.json()) as Answer;
}

/** The token that a link's code stands for, unless it has been used. Throws if nothing says which. */
export async function exchange(code: string): Promise<string | undefined> {
  const response = await fetch("v1/sign-in", { method: "POST", body: code });
  if (response.ok) return response.text();
  if (response.status >= 500) throw new Error(`HTTP status ${response.status}`);
  return undefined;
}
