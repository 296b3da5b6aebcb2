# One stalled server has a start refused, as the other distant servers' links are asleep

**State:** fixed
**Cost:** none

An independent tester (a model) found it, and wrote this account as far as the cause.

**Trigger** Three idle stream servers are a round trip of 60 ms from two edges. One stalls for 550 ms as a student presses play.

**Expected** Another server starts the stream. Release 0.4.0 does, in 180 ms.

**Got** 10 of 10 starts by Convoy's own players are refused (`slow_stream_server`), with 900 slots free. At 40 ms they take 280 ms.

**Runs** 2 of 2. With no stall, or with 0.4.0, none is refused.

**Cause** (by reading) Once the first server is overdue, `ServerLinks::doubt_sleepers` (`roles/edge/sources/server_links.cpp`) makes every sleeping link suspect, and `SourcePool::pick` asks none of them until it has answered the roll call. So the start needs 120 ms and three round trips, which passes its 300 ms. The next edge picks the same server first.

**How ordinary** One brief stall or freeze in a quiet cluster with central stream servers. K87 needs repeated stalls.

**Fix.** The roll is called up to a round trip before the first server is overdue, so the sleepers have answered when the stream may move.
Asking a sleeper blindly, as 0.4.0 did, would lose the start when most have frozen unseen.

**Test.** `Distance.ASleepingServerStartsTheStreamOfOneThatStalls`.

**Left.** Beyond a round trip of about 80 ms, a second server cannot answer within the 300 ms.
