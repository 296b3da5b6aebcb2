# While the edge that served the page is frozen, every lecture that it opens starts late

**State:** fixed
**Cost:** an edge that suddenly takes over twice as long, and over 100 ms, has its request repeated at one other

An independent tester (a model) found it, and wrote this account.

**Trigger:** a student has the course's page from edge-1, one of three. That edge freezes. From 10 s later, long after it has left the map, they click cards.

**Expected:** a first frame within 500 ms. The page knows the other edges, and is using them.

**Got:** 811 to 855 ms at each of eight clicks, on idle cores over loopback.

**Runs:** 2 of 2, with 16 of 16 clicks. The control freezes another edge: 217 to 269 ms.

**Cause:** `ConvoyPlayer.load` (`web/player/player.ts`) makes a new `Api` for each lecture. It forgets which edge answered last, asks `home` first, and `askAnyEdge` (`web/player/api.ts`) waits `HEDGE_MS`, the whole 500 ms, before asking another.

**How ordinary:** one frozen, cut or powered-off edge, with no proxy. Unlike K63 it needs no timing, and lasts as long as the fault.

**Fix.** The page keeps the edge that answered last beside its list of edges, for all its lectures. It also keeps how long that took, and asks the first rival after twice that time: from 100 to 500 ms. The first click then took 425 ms, and the next seven 252 to 322.

**Tests.** "the page's next lecture does not wait for a frozen edge that the last one went round" and "nor is the first one late" in `web/test/session.test.ts`.
