# A viewer who keeps up is detached as `slow_reader`

**State:** fixed
**Cost:** none

An independent tester (a model) found it, and wrote this account.

**Trigger** Students watch detailed slides at double speed (2 Mbit/s), each on a link of 5 Mbit/s with a queue of 50 ms. Nothing fails.

**Expected** They play on: each key frame takes about 230 ms, and the link is idle for half of every second.

**Got** Up to a third of viewings are detached within 30 s, though no frame was over 300 ms behind. Convoy's own players, under `convoy net fibre,down=6,loss=0`, lost their feed four times in 55 s, among six.

**Runs** 4 of 4. On 100 Mbit/s, none.

**Cause** (by reading) `Connections::check_connection` (`roles/edge/viewers/connections_rounds.cpp`) samples the backlog once a second, and takes four hits for 4 s of backlog. At double speed key frames also come once a second, so each sample can meet a new one.

**How ordinary** Plain use, with default ingest settings.

**Fix.** A connection that has shown a backlog is looked at in every round, and the count ends as soon as the backlog does.

**Test.** `KeyFrames.ThatAViewersLinkCarriesInTimeMakeNoSlowReader`: without the fix, 10 of 20 are detached. The tester's script passes.
