import type { DetailedError } from "tus-js-client";
import { delay } from "../player/api.js";
import { type Client, Refusal } from "./client.js";

const CHUNK_BYTES = 64 << 20;
const RETRY_MS = 2000;
// A connection that dies in silence reports nothing for minutes.
const STALLED_MS = 45_000;

/** One file on its way to the studios. It goes on from where it was, at whichever answers. */
export class Transfer {
  sent = 0;
  interrupted = false;
  private readonly cancelled = new AbortController();

  constructor(
    private readonly client: Client,
    readonly file: File,
    /** Of its upload, once there is one. */
    public id: string | undefined,
    private readonly onChange: () => void,
  ) {}

  cancel(): void {
    this.cancelled.abort();
  }

  /** Until it is stored whole, or cancelled. Throws a Refusal. */
  async run(): Promise<void> {
    while (!this.cancelled.signal.aborted) {
      const endpoint = this.client.address("uploads");
      const refusal = await this.attempt(endpoint);
      if (!refusal) return;
      if (!["unavailable", "conflict"].includes(refusal.code)) throw refusal;
      this.interrupted = true;
      this.onChange();
      this.client.passOver(endpoint);
      await delay(RETRY_MS);
    }
  }

  private async attempt(endpoint: string): Promise<Refusal | undefined> {
    const tus = (await import(
      new URL("tus.js", import.meta.url).href
    )) as typeof import("./tus.js");
    const { client, file } = this;
    return new Promise((resolve) => {
      let watchdog = 0;
      const end = (refusal?: Refusal): void => {
        clearTimeout(watchdog);
        void upload.abort();
        resolve(refusal);
      };
      const alive = (): void => {
        clearTimeout(watchdog);
        watchdog = window.setTimeout(() => end(new Refusal("unavailable")), STALLED_MS);
        this.onChange();
      };
      const upload = new tus.Upload(file, {
        ...(this.id ? { uploadUrl: `${endpoint}/${this.id}` } : { endpoint }),
        headers: client.headers,
        metadata: {
          filename: file.name,
          course: client.course,
          course_title: client.courseTitle,
          release: "never",
        },
        chunkSize: CHUNK_BYTES,
        retryDelays: null,
        storeFingerprintForResuming: false,
        onUploadUrlAvailable: () => (this.id = upload.url!.split("/").at(-1)),
        onProgress: (sent) => {
          [this.sent, this.interrupted] = [sent, false];
          alive();
        },
        onSuccess: () => end(),
        onError: (error) => {
          const response = (error as DetailedError).originalResponse;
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
