import assert from "node:assert/strict";
import { webcrypto } from "node:crypto";
import { test } from "node:test";
import { isLatest, keysOfLatest, makeLatest } from "../catalogue/latest-student.js";

const tokenOf = (claims: object): string => `header.${btoa(JSON.stringify(claims))}.signature`;
if (!globalThis.crypto) Object.assign(globalThis, { crypto: webcrypto });

test("a launch and a link that the platform signed are one student's", () => {
  Object.assign(globalThis, { document: { cookie: "" } });
  makeLatest(tokenOf({ launched_by: "platform", sub: "17" }));
  assert.equal(isLatest(tokenOf({ iss: "platform", sub: 17 })), true);
  assert.equal(isLatest(tokenOf({ iss: "platform", sub: 18 })), false);
});

test("the cookie that 0.6.0 wrote still names its student and her key", () => {
  Object.assign(globalThis, { document: { cookie: "" } });
  makeLatest(tokenOf({ sub: "17" }));
  const keys = keysOfLatest();
  document.cookie = document.cookie.replace("=", "=74276170080228082.");
  assert.equal(isLatest(tokenOf({ sub: "17" })), true);
  assert.deepEqual(keysOfLatest(), keys);
});

test("where cookies are denied, a Sign out takes the key from the storage", () => {
  const stored = new Map<string, string>();
  const localStorage = {
    getItem: (name: string) => stored.get(name) ?? null,
    setItem: (name: string, value: string) => stored.set(name, value),
    removeItem: (name: string) => stored.delete(name),
  };
  const document = Object.defineProperty({}, "cookie", { get: () => "", set: () => undefined });
  Object.assign(globalThis, { document, localStorage });
  const token = tokenOf({ launched_by: "platform", sub: "17" });
  makeLatest(token);
  assert.equal(isLatest(token), true);
  const [key] = keysOfLatest();
  assert.ok(key);
  makeLatest();
  assert.equal(isLatest(token), false);
  assert.ok(![...stored.values()].join().includes(key));
});
