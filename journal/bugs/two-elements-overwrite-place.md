# Two players of one lecture on a page overwrote each other's place

**State:** fixed

**Cost:** the first save of a lecture that is opened again in one page takes a ticket, as after a reload: one more round trip

Found by an independent tester (a model). When the page was left, a long-paused player saved 0:01 over the other's 10:01.

**Cause.** All of a page's elements saved under one viewing id, so the store saw no rival.

**Fix.** Each session is a device of its own. It takes over another's id only when it continues from that one's unsaved position,
for the same student and lecture, and no other player has the id.

**Tests.** "a paused player leaves alone what another on its page has saved" in `web/test/consent.test.ts` failed before the fix.
The script and its control exit 0.
