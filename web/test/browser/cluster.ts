import assert from "node:assert/strict";
import { type ChildProcess, execFile, spawn } from "node:child_process";
import { createHmac } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { mkdtemp, readdir, readFile, rm, writeFile } from "node:fs/promises";
import http from "node:http";
import https from "node:https";
import { type AddressInfo, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

const run = promisify(execFile);
export const CONVOY = resolve(process.env.CONVOY ?? "../build/convoy");

export const BARS = 12;
export const TONE_HERTZ = 440;

export async function freePort(): Promise<number> {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  await once(server.close(), "close");
  return port;
}

/** A real `convoy up` cluster in a folder of its own. */
export class Cluster {
  /** Where the catalogue is. */
  origin = "";
  /** The dashboard's link, as `convoy up` printed it. */
  dashboard = "";
  /** The catalogue's path, behind a proxy. */
  private prefix = "";

  private constructor(
    readonly folder: string,
    private readonly up: ChildProcess,
  ) {}

  static async start(options: string[] = [], edges?: number): Promise<Cluster> {
    return Cluster.startIn(await mkdtemp(join(tmpdir(), "convoy-browser-")), options, edges);
  }

  static startWithSlots(slots: number): Promise<Cluster> {
    return Cluster.startEdited((text) => text.replace(/^slots = \d+$/m, `slots = ${slots}`));
  }

  /** As an operator would do it: let `convoy up` write its settings, edit them, and start again. */
  static async startEdited(edit: (settings: string) => string, edges?: number): Promise<Cluster> {
    const first = await Cluster.start([], edges);
    await first.interrupt();
    const file = join(first.folder, "convoy.toml");
    await writeFile(file, edit(await readFile(file, "utf8")));
    return Cluster.startIn(first.folder, []);
  }

  static async startIn(folder: string, options: string[], edges = 2): Promise<Cluster> {
    const up = spawn(CONVOY, ["up", "--folder", folder, "--edges", String(edges), ...options], {
      stdio: ["ignore", "pipe", "inherit"],
    });
    const cluster = new Cluster(folder, up);
    for await (const line of createInterface(up.stdout)) {
      const catalogue = /^Catalogue +(https?:\/\/[^/]+)(.*)\/#/.exec(line);
      if (catalogue) [, cluster.origin = "", cluster.prefix = ""] = catalogue;
      cluster.dashboard = /^Dashboard +(\S+)/.exec(line)?.[1] ?? "";
      if (cluster.dashboard) break;
    }
    assert(cluster.origin, "convoy up printed no catalogue");
    up.stdout.resume();
    return cluster;
  }

  async stop(): Promise<void> {
    await this.interrupt();
    await rm(this.folder, { recursive: true });
  }

  private async interrupt(): Promise<void> {
    if (this.up.kill("SIGINT")) await once(this.up, "exit");
  }

  async convoy(...words: string[]): Promise<string> {
    const config = join(this.folder, "convoy.toml");
    return (await run(CONVOY, [...words, "--config", config])).stdout.trim();
  }

  /** The same claims as a link's token, signed as a course's own site would. */
  link(token: string): string {
    const [header, claims] = token
      .split(".", 2)
      .map((part) => JSON.parse(Buffer.from(part, "base64url").toString()) as { kid?: string });
    const keys = readFileSync(this.path("keys/token.keys"), "utf8");
    const secret = new RegExp(`^${header!.kid} (.*)$`, "m").exec(keys)![1]!;
    const content = [header, { ...claims, link: true }]
      .map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"))
      .join(".");
    return `${content}.${createHmac("sha256", secret).update(content).digest("base64url")}`;
  }

  /** Makes a 30 fps MP4 whose picture is the number of the 25 fps frame, as bars. */
  async record(seconds: number, streams: string): Promise<string> {
    const file = join(this.folder, "lecture.mp4");
    const bit = "mod(floor(N/pow(2,X)),2)";
    const picture = `color=s=${BARS}x2:r=25,geq=lum='16+219*${bit}':cb=128:cr=128,scale=384:216:flags=neighbor,fps=30`;
    // A steady tone on the left. On the right, a beep at the start of each second.
    const sound = `aevalsrc='0.3*sin(2*PI*${TONE_HERTZ}*t)|0.5*sin(2*PI*1000*t)*lt(mod(t,1),0.2)':s=44100`;
    const inputs = [picture, sound].flatMap((graph) => ["-f", "lavfi", "-i", graph]);
    const outputs = ["-t", String(seconds), ...streams.split(" "), "-preset", "ultrafast", file];
    await run("ffmpeg", ["-y", ...inputs, ...outputs]);
    return file;
  }

  /** Adds such a recording. */
  async ingest(
    title: string,
    seconds: number,
    streams: string,
    captions?: string,
  ): Promise<number> {
    const file = await this.record(seconds, streams);
    const options = ["--title", title];
    if (captions) {
      await writeFile(`${file}.vtt`, captions);
      options.push("--captions", `${file}.vtt`, "--language", "en");
    }
    const id = await this.convoy("ingest", file, ...options);
    await this.awaitLecture(id);
    return Number(id);
  }

  /** Each edge finds a lecture or a change at a moment of its own. `limits` are options of a token. */
  async awaitLecture(id: string, ...limits: string[]): Promise<void> {
    const headers = { Authorization: `Bearer ${await this.convoy("token", "ingest", ...limits)}` };
    const { protocol, host } = new URL(this.origin);
    const ask = async (edge: string, path: string): Promise<http.IncomingMessage> => {
      // The cluster's certificate is self-signed.
      const options = { headers, rejectUnauthorized: false };
      const { get } = protocol === "https:" ? https : http;
      const request = get(`${protocol}//${edge}/v1/${path}`, options);
      return (await once(request, "response"))[0] as http.IncomingMessage;
    };
    const map = (await json(await ask(host + this.prefix, "map"))) as {
      edges: { address: string }[];
    };
    const unknown = [404, limits.length > 0 && 403];
    for (const { address } of map.edges) {
      for (let tries = 0; ; await sleep(100)) {
        if (!unknown.includes((await ask(address, `lectures/${id}`)).resume().statusCode!)) break;
        assert(++tries < 600, `${address} does not know lecture ${id}`);
      }
    }
  }

  /** One for each rendition. */
  async framesFiles(lecture: number): Promise<string[]> {
    const folder = join(this.folder, "library", "lectures", String(lecture));
    const names = (await readdir(folder)).filter((name) => name.endsWith("frames"));
    return names.map((name) => join(folder, name));
  }

  /** For a test's own files. */
  path(name: string): string {
    return join(this.folder, name);
  }

  async nameOf(address: string): Promise<string> {
    const config = await readFile(join(this.folder, "convoy.toml"), "utf8");
    const table = config
      .split("[nodes.")
      .slice(1)
      .find((text) => text.includes(`\nlisten = "${address}"`));
    assert(table, `no node listens on ${address}`);
    return table.slice(0, table.indexOf("]"));
  }

  async kill(node: string, signal: NodeJS.Signals = "SIGKILL"): Promise<void> {
    const { stdout } = await run("ps", ["--ppid", String(this.up.pid), "-o", "pid=,args="]);
    const line = stdout.split("\n").find((text) => text.split(" ").includes(node));
    assert(line, `${node} is not running`);
    process.kill(parseInt(line), signal);
  }
}
