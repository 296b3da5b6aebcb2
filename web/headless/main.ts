// Replays a trace with the web player's own session and core against a real cluster, and prints a
// record as `convoy load --record` does. web/README.md describes the plan that it reads.

import { readFile } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";
import { FRAMES_PER_SECOND, NORMAL_SPEED } from "../player/core/protocol.js";
import type { Session } from "../player/session.js";
import { Recorder, type Write } from "./recorder.js";
import { Student } from "./student.js";

type Row = [time: number, action: string, lecture: number, value: number | null];

interface Plan {
  /** Edges that a page may be loaded from. */
  servers: string[];
  /** The Unix time of second 0, and the second at which everybody stops. */
  start: number;
  end: number;
  students: Record<string, { token: string; rows: Row[] }>;
}

// A page is loaded before its student presses Play.
const READING_SECONDS = 1.5;

const [file] = process.argv.slice(2);
if (!file) throw new Error("Usage: node dist/headless/main.js PLAN.json > record.csv");
const plan = JSON.parse(await readFile(file, "utf8")) as Plan;
const origin = 1000 * plan.start - performance.timeOrigin;
const until = (second: number): Promise<void> => sleep(origin + 1000 * second - performance.now());
const lines = ["micros,student,event,a,b,c,d\n"];
const flush = (): boolean => process.stdout.write(lines.splice(0).join(""));

function act(session: Session, [, action, , value]: Row): void {
  const frames = Math.round((value ?? 0) * FRAMES_PER_SECOND);
  if (action === "pause") session.pause();
  if (action === "resume") session.play();
  if (action === "seek") session.seek(frames);
  if (action === "skip") session.seek(session.position + frames);
  if (action === "speed") void session.setSpeed(NORMAL_SPEED * (value ?? 1));
}

async function loadPage(student: Student, lecture: number, frame?: number): Promise<Session> {
  // As a name that leads to several edges would, it tries another when one does not answer.
  for (;;) {
    const server = plan.servers[Math.floor(Math.random() * plan.servers.length)];
    const opened = student.load(lecture, frame, server).catch(() => sleep(100));
    const session = await Promise.race([opened, sleep(500)]);
    if (session) return session;
    void opened.then((late) => late?.close());
  }
}

async function replay(name: string, token: string, rows: Row[]): Promise<void> {
  const write: Write = (event, ...values) => {
    const micros = Math.round(1000 * (performance.now() - origin));
    lines.push(`${[micros, name, event, ...values, "", "", "", ""].slice(0, 7).join()}\n`);
  };
  const student = new Student({ server: plan.servers[0]!, token });
  for (const row of rows) {
    const [time, action, lecture, value] = row;
    if (action === "play") {
      await until(time - READING_SECONDS);
      const frame = value === null ? undefined : Math.round(value * FRAMES_PER_SECOND);
      const session = await loadPage(student, lecture, frame);
      await until(time);
      student.show(session).play();
      write("play", lecture, session.viewing!.jumpTarget ?? "", NORMAL_SPEED);
      new Recorder(session.viewing!, write);
      continue;
    }
    await until(time);
    if (action === "stop") student.close();
    else if (student.session) act(student.session, row);
  }
  await until(plan.end);
  student.close();
}

const flushing = setInterval(flush, 250);
const students = Object.entries(plan.students);
await Promise.all(students.map(([name, { token, rows }]) => replay(name, token, rows)));
// The last saves are answered, or given up, before the process ends.
flushing.unref();
process.once("beforeExit", flush);
