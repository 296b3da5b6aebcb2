# After a slow page load the player gave the edge 70 ms, and an empty cluster refused it

**State:** fixed
**Cost:** A distant student's first play on a new connection may be refused later than 500 ms, if the edge needs all of its 300 ms to find that it has no room.

Found by an independent tester (a model). With a bucket 60 ms away, 15 of 15 cold plays were refused as `no_slot`. With stream servers 90 ms from the edge, the page never started.

**Cause.** The web player guessed its handshake from the load's duration, and a connection that waited for the play never corrected that. Both players also took a whole handshake
off `within_ms` on an open connection.

**Fix.** In the web player, an open connection costs a round trip. The waiting connection's handshake is timed, and a mere guess takes nothing from the first edge that is asked.

**What failed.** The same change in the C++ player drew the seeds anew, and seed 381 of 960 then had a play refused after 509 ms. Whether the change was the cause was not traced, and
it was taken out. It came back with [the rule for dials](../dialling.md). If a round trip is too little margin, the web player's refusals can be as late.

The edge still [calls a missed deadline `no_slot`](late-first-frame-says-no-slot.md).

**Tests.** "after a page load that took 500 ms" in `web/test/connections.test.ts` failed before the fix. `Requests.AnOpenConnectionTakesNoHandshakeFromTheEdgesTime` is the C++ player's.
