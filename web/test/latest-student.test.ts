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

test("a page of 0.5.0 still finds its student's mark in the cookie", () => {
  Object.assign(globalThis, { document: { cookie: "" } });
  makeLatest(tokenOf({ launched_by: "platform", sub: "17" }));
  assert.equal(/convoy-latest=(\w+)/.exec(document.cookie)?.[1], "74276170080228082");
});

test("where cookies are denied, a page of 0.5.0 finds its student's mark, and can sign her out", () => {
  const stored = new Map<string, string>();
  const localStorage = {
    getItem: (name: string) => stored.get(name) ?? null,
    setItem: (name: string, value: string) => stored.set(name, value),
    removeItem: (name: string) => stored.delete(name),
  };
  const document = Object.defineProperty({}, "cookie", { get: () => "", set: () => undefined });
  Object.assign(globalThis, { document, localStorage });
  const token = tokenOf({ launched_by: "platform", sub: "17" });
  const signOuts = [() => stored.set("convoy-latest", "none"), () => makeLatest()];
  for (const signOut of signOuts) {
    makeLatest(token);
    assert.equal(stored.get("convoy-latest"), "74276170080228082");
    assert.equal(isLatest(token), true);
    const [key] = keysOfLatest();
    assert.ok(key);
    signOut();
    assert.equal(isLatest(token), false);
    assert.ok(![...stored.values()].join().includes(key));
  }
});
