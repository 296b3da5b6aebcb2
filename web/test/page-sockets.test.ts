// The tabs and frames of a site share a student's connections.

import assert from "node:assert/strict";
import { test } from "node:test";
import { PageSockets } from "../player/page-sockets.js";

const PLAYER = {};

/** Each call of the result opens a page, and uses its player. */
function newSite(): () => PageSockets {
  const channels: EventTarget[] = [];
  return () => {
    const own = new EventTarget();
    const postMessage = (data: unknown): void => {
      for (const other of channels.filter((each) => each !== own))
        other.dispatchEvent(Object.assign(new Event("message"), { data }));
    };
    channels.push(own);
    const page = new PageSockets(Object.assign(own, { postMessage }) as BroadcastChannel);
    page.onUsed(PLAYER);
    return page;
  };
}

test("pages that have gone cost a paused player nothing", () => {
  const openPage = newSite();
  const paused = openPage();
  for (let count = 0; count < 20; count++) openPage().onClosed(PLAYER);
  assert(paused.mayStayConnected(PLAYER));
});

test("it hangs up only when seven open pages have been used since", () => {
  const openPage = newSite();
  const paused = openPage();
  for (let count = 0; count < 6; count++) openPage();
  assert(paused.mayStayConnected(PLAYER));
  openPage();
  assert(!paused.mayStayConnected(PLAYER));
  paused.onUsed(PLAYER);
  assert(paused.mayStayConnected(PLAYER));
});

test("a frame that is scrolled away hangs up only among many, or where it cannot count them", () => {
  const openPage = newSite();
  const [paused, uncounted] = [openPage(), new PageSockets()];
  assert(paused.mayStayConnected(PLAYER, true));
  for (let count = 0; count < 7; count++) openPage();
  assert(!paused.mayStayConnected(PLAYER, true));
  uncounted.onUsed(PLAYER);
  assert(uncounted.mayStayConnected(PLAYER) && !uncounted.mayStayConnected(PLAYER, true));
});
