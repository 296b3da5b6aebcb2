// The studios' HTTP interface (docs/studio.md).

export const UNSCHEDULED = "9999-12-31T23:59:59Z";
// A change that closes a lecture waits for the edges.
const PATIENCE_MS = { read: 10_000, change: 90_000 };

export interface Finding {
  code: string;
  detail: string;
}

export interface Chapter {
  frame: number;
  title: string;
}

export interface Trim {
  first: number;
  end: number;
}

export interface Lecture {
  id: number;
  revision: string;
  title: string;
  owner: string;
  courses: string[];
  release: string | null;
  order: number;
  recording: number;
  downloads: boolean;
  picture: object | null;
  frames: number;
  untrimmed_frames: number;
  trim: Trim | null;
  chapters: Chapter[];
  caption_tracks: { language: string }[];
  /** For its owner, by language. Each changes when that track is replaced. */
  caption_versions?: Record<string, string>;
  undo_until: string | null;
  /** In the answer to a change. */
  confirmed?: boolean;
  findings?: Finding[];
}

export interface Edit {
  title?: string;
  release?: string;
  order?: number;
  trim?: Trim | null;
  downloads?: boolean;
  chapters?: Chapter[];
  removed?: boolean;
  unlink?: boolean;
}

export interface Upload {
  id: string;
  revision: string;
  filename: string;
  title: string;
  state: "receiving" | "waiting" | "converting" | "done" | "failed";
  length: number;
  offset: number;
  progress: number;
  findings: Finding[];
}

export interface Overview {
  lectures: Lecture[];
  removed: Lecture[];
  uploads: Upload[];
  other_courses: { course: string; title: string; lectures: number; revision: string }[];
  largest_upload_bytes: number;
}

export class Refusal extends Error implements Finding {
  constructor(
    readonly code: string,
    readonly detail = "",
  ) {
    super(detail);
  }

  static of(status: number, body: string): Refusal {
    if (status === 401) return new Refusal("signed_out");
    try {
      const { code, detail } = JSON.parse(body) as Finding;
      return new Refusal(code, detail);
    } catch {
      return new Refusal(status === 413 ? "too_large" : "unavailable");
    }
  }
}

/** The part of a lecture that a change rests on. */
type Facet = (lecture: Lecture) => unknown;

/** An edit, and the lecture whose revision it named. */
interface Attempt {
  old: Lecture;
  body: string;
}

/** What a teacher who publishes or removes a lecture must have seen. Its texts may have changed. */
export const reachOf: Facet = ({ owner, courses, release, recording }) => [
  owner,
  courses,
  release,
  recording,
];

const isRefusal = (error: unknown, code: string): boolean =>
  error instanceof Refusal && error.code === code;

export class Client {
  /** For each "id revision" that this page has changed, what it made of it. */
  private readonly successors = new Map<string, Lecture>();
  /** For each "id fields", the edits since the last good one that may or may not have been made. */
  private readonly unanswered = new Map<string, Attempt[]>();
  /** For each "id language", the version in which this page's last change left those captions. */
  private readonly ownCaptions = new Map<string, string | undefined>();

  constructor(
    /** Their URLs. The first is in use. */
    private readonly studios: string[],
    readonly token: string,
    readonly course: string,
    readonly courseTitle: string,
    readonly signedOut: AbortSignal,
  ) {}

  get headers(): Record<string, string> {
    return { Authorization: `Bearer ${this.token}` };
  }

  address(path: string): string {
    return `${this.studios[0]}/v1/${path}`;
  }

  /** Goes on to the next studio, unless that has been done since `address` was made. */
  passOver(address: string): void {
    if (address.startsWith(this.address(""))) this.studios.push(this.studios.shift()!);
  }

  async overview(): Promise<Overview> {
    return JSON.parse(await this.ask("GET", "studio/course")) as Overview;
  }

  /**
   * `seen` is what the teacher had in sight. It is a conflict if anybody else has changed that
   * since, or with a `facet`, that part of it.
   */
  async edit(seen: Lecture, edit: Edit, facet?: Facet): Promise<Lecture> {
    const key = `${seen.id} ${Object.keys(edit).join()}`;
    const unanswered = this.unanswered.get(key) ?? [];
    const known = this.afterOwnChanges(seen);
    const old = facet ? await this.stillHaving(facet, known, unanswered) : known;
    const body = JSON.stringify(edit);
    try {
      const changed = await this.change("PATCH", old, "", {}, body);
      this.unanswered.delete(key);
      return changed;
    } catch (error) {
      // A change came between the look and the edit. Another look tells whether it was to this part.
      if (facet && isRefusal(error, "conflict") && (await this.hasMovedOn(old)))
        return this.edit(seen, edit, facet);
      if (isRefusal(error, "unavailable")) this.unanswered.set(key, [...unanswered, { old, body }]);
      throw error;
    }
  }

  /** With no file, it deletes them. */
  async changeCaptions(
    seen: Lecture,
    language: string,
    file?: File,
    replace = true,
  ): Promise<Lecture> {
    const key = `${seen.id} ${language}`;
    const versionIn = (lecture: Lecture): string | undefined =>
      lecture.caption_versions?.[language];
    // Chromium sends no file that has changed since it was chosen, and does not say why.
    await file
      ?.slice(0, 1)
      .arrayBuffer()
      .catch(() => {
        throw new Refusal("file_changed");
      });
    const now = await this.latest(seen);
    const untouched =
      versionIn(now) === versionIn(seen) ||
      (this.ownCaptions.has(key) && versionIn(now) === this.ownCaptions.get(key));
    const old = untouched ? now : this.afterOwnChanges(seen);
    const changed = await this.change(
      file ? "PUT" : "DELETE",
      old,
      "/captions",
      { language, replace: replace ? "yes" : "no" },
      file,
    );
    this.ownCaptions.set(key, versionIn(changed));
    // It also succeeds if a colleague has done the same, and they may have done more.
    if (now.revision !== old.revision) this.successors.delete(`${old.id} ${old.revision}`);
    return changed;
  }

  async latest({ id }: Lecture): Promise<Lecture> {
    return JSON.parse(await this.ask("GET", `studio/lectures/${id}`)) as Lecture;
  }

  private async hasMovedOn(old: Lecture): Promise<boolean> {
    return (await this.latest(old)).revision !== old.revision;
  }

  private async stillHaving(
    facet: Facet,
    seen: Lecture,
    unanswered: Attempt[] = [],
  ): Promise<Lecture> {
    const path = `studio/lectures/${seen.id}`;
    const now = await this.latest(seen);
    if (JSON.stringify(facet(now)) === JSON.stringify(facet(seen))) return now;
    // With a past revision an edit changes nothing, and succeeds only if the lecture is as it asks.
    for (const { old, body } of unanswered.filter(({ old }) => old.revision !== now.revision)) {
      try {
        const fields = { revision: old.revision };
        return JSON.parse(await this.ask("PATCH", path, fields, body)) as Lecture;
      } catch (error) {
        if (!isRefusal(error, "conflict")) throw error;
      }
    }
    throw new Refusal("conflict");
  }

  afterOwnChanges(lecture: Lecture): Lecture {
    const next = this.successors.get(`${lecture.id} ${lecture.revision}`);
    return next ? this.afterOwnChanges(next) : lecture;
  }

  /** Every try names the same revision, so one that is held up undoes no later change. */
  private async change(
    method: string,
    { id, revision }: Lecture,
    part: string,
    fields: Record<string, string>,
    body?: BodyInit,
  ): Promise<Lecture> {
    const path = `studio/lectures/${id}${part}`;
    const changed = JSON.parse(
      await this.ask(method, path, { ...fields, revision }, body),
    ) as Lecture;
    if (BigInt(changed.revision) > BigInt(revision))
      this.successors.set(`${id} ${revision}`, changed);
    return changed;
  }

  /** Of each studio in turn, as every request may be repeated. Throws a Refusal. */
  async ask(
    method: string,
    path: string,
    fields: Record<string, string> = {},
    body?: BodyInit,
  ): Promise<string> {
    const query = new URLSearchParams({
      ...fields,
      course: this.course,
      course_title: this.courseTitle,
    });
    const headers = { ...this.headers, "Tus-Resumable": "1.0.0" };
    let tries = this.studios.length;
    for (let tried = 0; tried < tries; tried++) {
      if (this.signedOut.aborted) throw new Refusal("signed_out");
      const address = `${this.address(path)}?${query.toString()}`;
      const signal = AbortSignal.timeout(PATIENCE_MS[method === "GET" ? "read" : "change"]);
      const [status, text] = await fetch(address, { method, headers, body, signal })
        .then(async (response) => [response.status, await response.text()] as const)
        .catch(() => [503, ""] as const);
      if (status < 300) return text;
      const refusal = Refusal.of(status, text);
      if (refusal.code !== "unavailable") throw refusal;
      this.passOver(address);
      // A lone address may be a proxy's, which waits longer than this for a frozen studio.
      if (signal.aborted) tries = Math.max(tries, 2);
    }
    throw new Refusal("unavailable");
  }
}
