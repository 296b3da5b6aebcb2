# A frozen edge's promised slots stay taken for up to 13 s

**State:** open
**Cost:** none

An independent tester (a model) found it, and wrote this account. No fix has been tried.

**Trigger** Viewers who play from their buffers hold promises for half of the slots. Their edge freezes, and they move to another.

**Expected** Newcomers get in after about 3 s, as when the edge is killed.

**Got** They get `no_slot` for 10 to 11 s, with half of the slots free. The servers count 225 promises for 120 viewers.

**Runs** 3 of 3. After a kill the last refusal comes at 3.0 s.

**Cause** (by reading) A link with no stream sleeps although it carries promises. `StreamServer::take_turn` (`roles/stream/stream_server.cpp`) gives a sleeping edge up only after 10 s. `drop_edge` then keeps its promises 3 s more, for victims who came long ago.

**How ordinary** One freeze or cut. It needs an edge with many promises and few streams, as after a class rewinds.

**Test.** `tests/open_bugs/core/frozen-edges-promises-outlive-it`, which is expected to fail.
