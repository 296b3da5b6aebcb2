# With no quorum, a student's own outage still sends them back if it closes their connection

**State:** open
**Cost:** none

An independent tester (a model) found it, and wrote this account.

**Trigger.** Three of five replicas are dead. A student's router resets their connections for 2 s.

**Result** at adda8ba1: 3 and 4 of 4 such students went back 12 s, which is all that they had watched since their last acknowledged save. Students whose packets were only dropped, for 2 or 24 s, went on. `--control` makes no outage, and nobody goes back.

**Cause, by reading.** `Supply.lose` sets `silent` only for a silence. After a close, `recover` names no edge, so nobody asks whether the old one is sound, and `Recovery::rewind_unsaved` takes the student for a victim.

**Not fixed.** Naming the edge after a close too is not enough. A witness's word of the last 300 ms counts as proof, so an edge that has just been killed would pass for sound, and its victims would go on unsaved. The successor must first wait for a word that is newer than the request. That was not built.

**Test.** "a recovery after a closed connection does not ask whether its edge is sound", under `KnownBug` in `web/test/connections.test.ts`. The tester's script later showed it in none of four runs: in the one that was traced, the player had doubted its edge before the reset came.
