// Measures the web player beside nginx and hls.js on emulated links, and prints the table of
// docs/player.md. benchmarks/links/run.sh prepares the lecture and runs this.

import { execFile } from "node:child_process";
import { appendFile, readFile } from "node:fs/promises";
import { availableParallelism } from "node:os";
import { join, resolve } from "node:path";
import { fileURLToPath } from "node:url";
import { parseArgs, promisify } from "node:util";
import { CONVOY } from "../test/browser/cluster.js";
import type { Summary } from "./record.js";
import { NGINX_PORT } from "./subjects.js";
import type { Sitting } from "./watch.js";

type Result = Sitting & Summary & { profile: string; machineStall: number };

const { values } = parseArgs({
  options: {
    media: { type: "string" },
    results: { type: "string" },
    profiles: { type: "string", default: "fibre,wifi,mobile,weak" },
    players: { type: "string", default: "convoy,hls" },
    faults: { type: "string", default: "SIGKILL,SIGSTOP" },
    sittings: { type: "string", default: "15" },
    seconds: { type: "string", default: "162" },
    "seek-every": { type: "string", default: "54" },
    seed: { type: "string", default: "1" },
    parallel: { type: "string", default: String(Math.ceil(availableParallelism() / 2)) },
  },
});
const media = resolve(values.media!);
const resultsFile = values.results ?? join(media, `results-${Date.now()}.jsonl`);
const list = (text = ""): string[] => text.split(",").filter(Boolean);

function plan(): (Sitting & { profile: string })[] {
  const players = list(values.players) as Sitting["player"][];
  const seeds = [...Array(Number(values.sittings)).keys()].map((at) => at + Number(values.seed));
  const common = {
    media,
    seconds: Number(values.seconds),
    seekEverySeconds: Number(values["seek-every"]),
  };
  const plain = seeds.flatMap((seed) =>
    list(values.profiles).flatMap((profile) =>
      players.map((player) => ({ ...common, profile, player, seed })),
    ),
  );
  const onWifi = { ...common, profile: "wifi", player: players[0]!, seed: Number(values.seed) };
  const faulty = (list(values.faults) as Sitting["fault"][]).map((fault) => ({
    ...onWifi,
    seconds: 105,
    fault,
  }));
  return [...plain, ...faulty];
}

async function sit(sitting: Sitting & { profile: string }): Promise<void> {
  const link = [sitting.profile, "--one-viewer", "--threads", "1", "--seed", String(sitting.seed)];
  const watch = fileURLToPath(new URL("watch.js", import.meta.url));
  const { stdout } = await promisify(execFile)(
    CONVOY,
    ["net", ...link, "--port", String(NGINX_PORT), "--", "node", watch, JSON.stringify(sitting)],
    // The cluster's certificate is self-signed, and the network has no way out.
    { env: { ...process.env, NODE_TLS_REJECT_UNAUTHORIZED: "0" } },
  );
  const summary = JSON.parse(stdout) as Summary;
  await appendFile(resultsFile, `${JSON.stringify({ ...sitting, ...summary })}\n`);
}

function describeWaits(waits: (number | null)[]): string {
  const sorted = waits.map((wait) => wait ?? Infinity).sort((one, other) => one - other);
  const median = (sorted[(sorted.length - 1) >> 1]! + sorted[sorted.length >> 1]!) / 2;
  return `${(median / 1000).toFixed(2)}, ${(sorted.at(-1)! / 1000).toFixed(2)}`;
}

function row(results: Result[]): string {
  const sum = (pick: (result: Result) => number): number =>
    results.reduce((total, result) => total + pick(result), 0);
  const played = sum(({ playedMs }) => playedMs);
  const starts = results.flatMap((result) => result.starts);
  const seeks = results.flatMap((result) => result.seeks);
  const all = [...starts, ...seeks];
  const cells = [
    results[0]!.profile,
    results[0]!.player,
    (played / 60_000).toFixed(1),
    `${((100 * sum(({ frozenMs }) => frozenMs)) / played).toFixed(3)}%`,
    (sum(({ kbitMs }) => kbitMs) / played).toFixed(0),
    describeWaits(starts),
    describeWaits(seeks),
    `${all.filter((wait) => wait !== null && wait <= 500).length} of ${all.length}`,
    `${((100 * sum(({ steeredMs }) => steeredMs)) / played).toFixed(0)}%`,
    `${((100 * sum(({ sharedMs }) => sharedMs)) / played).toFixed(0)}%`,
    sum(({ skips }) => skips),
    sum(({ connections }) => connections),
  ];
  return `| ${cells.join(" | ")} |`;
}

const waiting = plan();
const workers = Array.from({ length: Number(values.parallel) }, async () => {
  for (let sitting; (sitting = waiting.shift());) {
    await sit(sitting).catch((error) => {
      console.error(error);
      process.exitCode = 1;
    });
  }
});
await Promise.all(workers);

const lines = (await readFile(resultsFile, "utf8")).trim().split("\n");
const results = lines.map((line) => JSON.parse(line) as Result);
console.log(
  "| Link | Player | Minutes | Frozen | kbit/s | Start: median, most | Seek: median, most | " +
    `Within 500 ms | Steered | Shared | Skips | WebSockets |\n${"|---".repeat(12)}|`,
);
for (const profile of list(values.profiles)) {
  for (const player of ["convoy", "node", "hls"]) {
    const own = results.filter((it) => it.profile === profile && it.player === player && !it.fault);
    if (own.length > 0) console.log(row(own));
  }
}
const stall = Math.max(...results.map(({ machineStall }) => machineStall));
console.log(`The machine itself stood still for ${stall} ms at most.`);
for (const { fault, faults, skips } of results.filter((result) => result.fault)) {
  console.log(
    `${fault} to the edge: ${faults.map(Math.round).join(", ")} ms still, ${skips} skips`,
  );
}
