# A frozen edge's promised slots stay taken for up to 13 s

**State:** fixed
**Cost:** A link stays awake while its edge's promises take over 1/32 of that server

An independent tester (a model) found it, and wrote this account.

**Trigger** Viewers who play from their buffers hold promises for half of the slots. Their edge freezes, and they move to another.

**Expected** Newcomers get in after about 3 s, as when the edge is killed.

**Got** They get `no_slot` for 10 to 11 s, with half of the slots free. The servers count 225 promises for 120 viewers.

**Runs** 3 of 3. After a kill the last refusal comes at 3.0 s.

**Cause** (by reading) A link with no stream sleeps although it carries promises. `StreamServer::take_turn` (`roles/stream/stream_server.cpp`) gives a sleeping edge up only after 10 s. `drop_edge` then keeps its promises 3 s more, for victims who came long ago.

**How ordinary** One freeze or cut. It needs an edge with many promises and few streams, as after a class rewinds.

**Fix.** Such a link no longer sleeps. Smaller promises may still outlive their edge by 13 s, but they refuse nobody unless the server is within 1/32 of full.
Waking every link with any promise would have woken nearly all of them, all evening.

**Test.** `SleepingLinks.AFrozenEdgesPromisesAreKeptOnlyForARecoverysTime`. The tester's script passes.
