// A place is saved only for its own student, whatever tokens a page is given.

import assert from "node:assert/strict";
import { test } from "node:test";
import { claimsOf, studentOf } from "../player/claims.js";
import { Page, tokenOf } from "./support/page.js";

test("the next student on a page gets nothing of the last one's unsaved place", async (t) => {
  const page = new Page(t);
  page.credentials.token = tokenOf("ada");
  const ada = await page.watch(60_000);
  page.a.saveFailure = "no_quorum";
  const viewing = ada.viewing!;
  ada.close();
  const bob = await page.open(undefined, { token: tokenOf("bob") });
  assert.deepEqual([bob.position, bob.offers], [0, []]);
  bob.play();
  await page.run(2000);
  const start = page.plays.filter(({ reason }) => reason === "start").at(-1)!;
  assert.deepEqual([start.frame, start.device], [undefined, undefined]);
  assert.equal(viewing.saver.unsettled, viewing.position);
});

test("a viewing never uses another student's token", async (t) => {
  const page = new Page(t);
  page.credentials.token = tokenOf("ada");
  const session = await page.watch(1000);
  page.credentials.token = tokenOf("ada", 2);
  await page.run(6000);
  page.credentials.token = tokenOf("bob");
  page.a.state = "dead";
  session.close();
  await page.run(3000);
  assert.deepEqual(page.dialled.at(-1), { edge: "b", token: tokenOf("ada", 2) });
});

test("a last save whose own token is no longer taken is made with the page's", async (t) => {
  const page = new Page(t);
  const tokenFor = (...lectures: number[]): string =>
    `a.${btoa(JSON.stringify({ sub: "ada", lectures }))}.c`;
  page.credentials.token = page.validToken = tokenFor(7);
  const session = await page.watch(1000);
  await page.run(1000);
  const { position } = session;
  page.credentials.token = page.validToken = tokenFor(7, 8);
  page.a.state = "dead";
  session.close();
  await page.run(30_000);
  assert.equal(page.stored, position);
});

test("a renewal that comes late does not sign the last student in again", async (t) => {
  const page = new Page(t);
  await page.watch(1000);
  page.validToken = "second";
  let answer: ((token: string) => void) | undefined;
  page.credentials.refreshToken = () => new Promise((resolve) => (answer = resolve));
  page.a.state = "dead";
  await page.run(1000);
  page.credentials.token = tokenOf("bob");
  answer!("second");
  await page.run(100);
  assert.equal(page.credentials.token, tokenOf("bob"));
});

test("students are told apart by issuer and by every digit", () => {
  const named = (claims: string): string | undefined => studentOf(`a.${btoa(claims)}.c`);
  assert.equal(named('{"sub":17}'), named('{"sub":"17"}'));
  assert.notEqual(named('{"sub":10000000012345678}'), named('{"sub":10000000012345679}'));
  assert.notEqual(named('{"sub":17,"iss":"a"}'), named('{"sub":17,"iss":"b"}'));
  assert.equal(named("null"), undefined);
});

test("a course's number keeps all its digits, and a text that holds one stays as it is", () => {
  const claims = '{"courses": [170000000000012345, "7"], "course_title": "\\"sub\\": 101"}';
  assert.deepEqual(claimsOf(`a.${btoa(claims)}.c`), {
    courses: ["170000000000012345", "7"],
    course_title: '"sub": 101',
  });
});
