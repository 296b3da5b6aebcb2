import assert from "node:assert/strict";
import { webcrypto } from "node:crypto";
import { test } from "node:test";
import { isLatest, makeLatest } from "../catalogue/latest-student.js";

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
