# Two players of one lecture on a page overwrote each other's place

**State:** fixed

**Cost:** the first save of a lecture that is opened again in one page takes a ticket, as after a reload: one more round trip

Found by an independent tester (a model). When the page was left, a long-paused player saved 0:01 over the other's 10:01.

**Cause.** All of a page's elements saved under one viewing id, so the store saw no rival.

**Fix.** Each session is a device of its own. It takes over another's id only when it continues from that one's unsaved position,
for the same student and lecture, and no other player has the id.

**Tests.** "a paused player leaves alone what another on its page has saved" in `web/test/consent.test.ts` failed before the fix.
The script exits 0. Its control did too, until an offer had to be [on the screen](hidden-frame-reads-offer.md) to count as read. It now exits 1, as it clicks in a tab that lies behind another: that tab had 2 refreshes in 1.5 s, so it asks again and saves nothing. No acknowledged place is lost. With the tab brought to the front it exits 0.
An independent tester (a model) confirmed that, and found no test here that leaves both tabs and reads the store again. "leaving a tab that was left behind", in `web/test/browser/place.test.ts`, now does. It has had no second reader.
