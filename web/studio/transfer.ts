import type { DetailedError } from "tus-js-client";
import { delay } from "../player/api.js";
import { type Client, Refusal } from "./client.js";
import { SteadyFile } from "./steady-file.js";

const CHUNK_BYTES = 64 << 20;
const RETRY_MS = 2000;
const PASSING = ["unavailable", "conflict"];
// A connection that dies in silence reports nothing for minutes.
const STALLED_MS = 45_000;

/** Loaded with the page, as a browser that has once failed to load it does not try again. */
export const TUS = import(new URL("tus.js", import.meta.url).href).then(
  (library) => library as typeof import("./tus.js"),
  () => undefined,
);

/**
 * One file on its way to the studios. It goes on from where it was, at whichever answers, but only
 * after bytes that it has found to be the file's own.
 */
export class Transfer {
  /** Of its upload, once there is one. */
  id?: string;
  sent = 0;
  interrupted = false;
  /** So many of the upload's bytes are known to be the file's. */
  private checked = 0;
  /** Names the request that makes its upload, whose answer may be lost. */
  private readonly key = crypto.getRandomValues(new Uint32Array(4)).join("-");
  private readonly cancelled = new AbortController();
  private readonly source: SteadyFile;

  constructor(
    private readonly client: Client,
    readonly file: File,
    private readonly onChange: () => void,
  ) {
    this.source = new SteadyFile(file);
  }

  cancel(): void {
    this.cancelled.abort();
  }

  /** Until it is stored whole, or cancelled. `begun` are uploads to try first. Throws a Refusal. */
  async run(begun: string[]): Promise<void> {
    let tried = 0;
    this.id = begun[0];
    while (!this.cancelled.signal.aborted) {
      const endpoint = this.client.address("uploads");
      let refusal = await this.attempt(endpoint);
      if (!refusal) return;
      const pause = delay(RETRY_MS);
      if (PASSING.includes(refusal.code) && !this.interrupted)
        refusal = (await Promise.race([this.missing(), pause])) ?? refusal;
      // Somebody may have cancelled an upload since it was listed.
      if (tried < begun.length && ["other_file", "not_found"].includes(refusal.code)) {
        [this.id, this.sent, this.checked] = [begun[++tried], 0, 0];
        continue;
      }
      if (refusal.code === "other_file") throw new Refusal("file_changed");
      if (refusal.code === "not_found" && this.id) throw new Refusal("upload_deleted");
      if (!PASSING.includes(refusal.code)) throw refusal;
      this.interrupted = true;
      this.onChange();
      this.client.passOver(endpoint);
      await pause;
    }
  }

  /** A studio that refuses a part may close the connection before its answer is read. */
  private async missing(): Promise<Refusal | undefined> {
    if (!this.id) return undefined;
    return this.client.ask("GET", `uploads/${this.id}`).then(
      () => undefined,
      (refusal: Refusal) => (refusal.code === "not_found" ? refusal : undefined),
    );
  }

  /** The last one makes the upload a lecture, so all must prove to be of one file first. */
  private async chunk(from: number, to: number): Promise<{ value: Blob; done: boolean }> {
    const value = new Blob([(await this.source.read(from, to)).bytes]);
    const done = to === this.file.size;
    if (done) await this.source.confirm(this.cancelled.signal);
    return { value, done };
  }

  private async checkUpTo(offset: number): Promise<void> {
    while (this.checked < offset && !this.cancelled.signal.aborted) {
      const fields = { part: String(this.checked) };
      const answer = await this.client.ask("GET", `uploads/${this.id}`, fields);
      const part = JSON.parse(answer) as { length: number; crc32: number };
      const { crc } = await this.source.read(this.checked, this.checked + part.length);
      if (crc !== part.crc32) throw new Refusal("other_file");
      [this.sent, this.interrupted] = [(this.checked += part.length), false];
      this.onChange();
    }
  }

  private async attempt(endpoint: string): Promise<Refusal | undefined> {
    const tus = await TUS;
    if (!tus) throw new Refusal("other");
    const { client, file } = this;
    if (this.cancelled.signal.aborted) return undefined;
    return new Promise((resolve) => {
      let [watchdog, over] = [0, false];
      const end = (refusal?: Refusal): void => {
        clearTimeout(watchdog);
        over = true;
        void upload.abort();
        resolve(refusal);
      };
      const alive = (): void => {
        clearTimeout(watchdog);
        watchdog = window.setTimeout(() => end(new Refusal("unavailable")), STALLED_MS);
        this.onChange();
      };
      // Checks take as long as the file is large, and their requests have their own time limit.
      const unwatched = async <Result>(work: Promise<Result>): Promise<Result> => {
        clearTimeout(watchdog);
        const result = await work;
        this.cancelled.signal.throwIfAborted();
        alive();
        return result;
      };
      const upload = new tus.Upload(file, {
        ...(this.id ? { uploadUrl: `${endpoint}/${this.id}` } : { endpoint }),
        headers: client.headers,
        metadata: {
          filename: file.name,
          course: client.course,
          course_title: client.courseTitle,
          release: "never",
          key: this.key,
        },
        chunkSize: CHUNK_BYTES,
        fileReader: {
          openFile: () =>
            Promise.resolve({
              size: file.size,
              slice: (from, to) => unwatched(this.chunk(from, to)),
              close: () => undefined,
            }),
        },
        retryDelays: null,
        storeFingerprintForResuming: false,
        onUploadUrlAvailable: () => (this.id = upload.url!.split("/").at(-1)),
        onAfterResponse: async (request, response) => {
          if (over || response.getStatus() >= 300) return;
          const offset = Number(response.getHeader("Upload-Offset"));
          if (request.getMethod() === "PATCH") this.checked = offset;
          if (request.getMethod() === "HEAD") await unwatched(this.checkUpTo(offset));
        },
        onProgress: (sent) => {
          [this.sent, this.interrupted] = [sent, false];
          alive();
        },
        onSuccess: () => end(),
        onError: (error) => {
          const { originalResponse: response, causingError } = error as DetailedError;
          if (causingError instanceof Refusal) return end(causingError);
          // The answer to a HEAD has no body.
          if (response?.getStatus() === 404) return end(new Refusal("not_found"));
          end(Refusal.of(response?.getStatus() ?? 503, response?.getBody() ?? ""));
        },
      });
      this.cancelled.signal.onabort = () => end();
      alive();
      upload.start();
    });
  }
}
