import assert from "node:assert/strict";
import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { BARS, freePort } from "./cluster.js";
import { PATIENCE_MS, watchAndListen } from "./viewer.js";

export const RECORDING_HERTZ = 48_000;

async function eventually<Value>(what: string, get: () => Promise<Value>): Promise<Value> {
  let last: unknown;
  for (const end = Date.now() + PATIENCE_MS; Date.now() < end; await sleep(50)) {
    const value = await get().catch((error: unknown) => void (last = error));
    if (value) return value;
  }
  assert.fail(`never true: ${what} (${String(last)})`);
}

/**
 * Debian's WebKitGTK, which Playwright cannot drive, over WebDriver. It has a screen and speakers of
 * its own, so a test hears what really leaves the browser.
 */
export class WebKit {
  private readonly programs: ChildProcess[] = [];
  readonly env: NodeJS.ProcessEnv;
  private session = "";

  private constructor(private readonly folder: string) {
    this.env = {
      PATH: process.env.PATH,
      HOME: folder,
      XDG_RUNTIME_DIR: folder,
      PULSE_SERVER: `unix:${folder}/speakers`,
      NO_AT_BRIDGE: "1",
      // The machine may have no graphics card.
      WEBKIT_DISABLE_COMPOSITING_MODE: "1",
    };
  }

  static async launch(): Promise<WebKit> {
    const webkit = new WebKit(await mkdtemp(join(tmpdir(), "convoy-webkit-")));
    await webkit.start().catch(async (error: unknown) => {
      await webkit.close();
      throw error;
    });
    return webkit;
  }

  async close(): Promise<void> {
    await this.command("DELETE", "").catch(() => undefined);
    for (const program of this.programs.reverse()) {
      // The browser's helpers hold this pipe too, and may outlive it.
      program.stdout!.destroy();
      if (program.kill("SIGKILL")) await once(program, "exit");
    }
    await rm(this.folder, { recursive: true, maxRetries: 5 });
  }

  /** Gives the page the `player` and `painted` of the other browsers' tests. */
  async open(url: string): Promise<void> {
    await this.command("POST", "/url", { url });
    await this.until(() => document.querySelector("convoy-player")!.duration > 0);
    await this.evaluate(watchAndListen, BARS);
  }

  /** A real click, without which a browser makes no sound. */
  async pressPlay(): Promise<void> {
    const origin = await this.evaluate(() => player.shadowRoot!.querySelector("#start"));
    const actions = [
      { type: "pointerMove", origin, x: 0, y: 0 },
      ...["pointerDown", "pointerUp"].map((type) => ({ type, button: 0 })),
    ];
    await this.command("POST", "/actions", {
      actions: [{ type: "pointer", id: "mouse", actions }],
    });
  }

  evaluate<Result, Argument>(
    run: (argument: Argument) => Result,
    argument?: Argument,
  ): Promise<Result> {
    const script = `return (${run.toString()})(...arguments)`;
    return this.command("POST", "/execute/sync", { script, args: [argument ?? null] });
  }

  async until(holds: () => unknown): Promise<void> {
    await eventually(holds.toString(), () => this.evaluate(holds));
  }

  /** The left speaker's next samples. */
  async record(seconds: number): Promise<Float32Array> {
    const format = `--format=float32le --rate=${RECORDING_HERTZ} --channels=2 --latency-msec=20`;
    const recorder = this.run("parec", "--device=null.monitor", ...format.split(" "));
    const left = new Float32Array(seconds * RECORDING_HERTZ);
    let bytes = Buffer.alloc(0);
    for await (const part of recorder.stdout!) {
      bytes = Buffer.concat([bytes, part as Buffer]);
      if (bytes.length >= 8 * left.length) break;
    }
    return left.map((_, at) => bytes.readFloatLE(8 * at));
  }

  private async start(): Promise<void> {
    // That leaves an abstract socket. A file in /tmp could be another network's display.
    const screen = this.run("Xvfb", "-displayfd", "1", "-nolisten", "tcp", "-nolisten", "unix");
    this.env.DISPLAY = `:${parseInt(String(await once(screen.stdout!, "data")))}`;
    this.run(
      ...["pulseaudio", "-n", "--exit-idle-time=-1", "--load=module-null-sink norewinds=1"],
      `--load=module-native-protocol-unix socket=${this.folder}/speakers auth-anonymous=1`,
    );
    await eventually("it has speakers", () => this.record(0.01));
    const port = await freePort();
    this.run("WebKitWebDriver", `--port=${port}`);
    this.session = `http://127.0.0.1:${port}`;
    await eventually("its driver listens", () => this.command("GET", "/status"));
    const { sessionId } = await this.command<{ sessionId: string }>("POST", "/session", {
      capabilities: {},
    });
    this.session += `/session/${sessionId}`;
  }

  private run(...words: string[]): ChildProcess {
    const program = spawn(words[0]!, words.slice(1), {
      env: this.env,
      stdio: ["ignore", "pipe", "ignore"],
    });
    this.programs.push(program);
    return program;
  }

  async command<Value>(method: string, path: string, body?: object): Promise<Value> {
    const signal = AbortSignal.timeout(PATIENCE_MS);
    const response = await fetch(this.session + path, {
      method,
      body: JSON.stringify(body),
      signal,
    });
    const { value } = (await response.json()) as { value: Value };
    assert(response.ok, JSON.stringify(value));
    return value;
  }
}
