# A paused viewer with a full buffer cannot resume in a full cluster after their edge's crash

**State:** fixed
**Cost:** a handshake for each such viewer, 3 to 8 s after the failure

An independent tester (a model) found it, and wrote this account.

**Trigger.** The first viewer to arrive pauses on a shared stream until her buffer is full (`buffer="10"` here; eight minutes by default). The edges are at `edge.capacity`, with newcomers waiting. Her edge is killed and restarted at once. She resumes 12 s later.

**Expected.** She plays, as does a paused victim whose buffer is not full.

**Got.** `edge_full`, `ceiling`, and no frame in 10 s. Newcomers have her place, although her pass is still good.

**Runs.** 3 of 3. Without the crash, she plays.

**Cause** (by reading). A player with no stream and nothing to save does not reconnect when its edge closes (`Feed.loseFrames` returns unless frames flow). Her resume is then an action, so `Entitlements::judge` makes it new demand. A `handover` with `"feed":false` would have kept the place.

**How ordinary.** One crash in a full cluster, during a long pause. The manual does not say in so many words that the place outlasts the edge.

**Fix.** Both players send that handover, after those who play have recovered, and repeat it while the pass is good. If a resume is refused before then, they send it at once, and ask again.

**Tests.** "a paused viewer with no stream takes up their place again when their edge has failed" and the next, in `tests/scenarios/failures.txt`.

The audit later counted that request as too early, in `overload-faults` and `link-cuts`. The protocol's page now allows it, and the C++ player records it as `called`, which has no test.
