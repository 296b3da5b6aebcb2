# Victims overfill a link that another program uses steadily

**State:** fixed
**Cost:** none

An independent tester (a model) found it, in trying [an earlier fix](other-traffic-empties-room.md). Beside 55 Mbit/s of UDP on 100, an edge took a dead peer's viewers, and all of its own lost the rate. 3915fcf refused such victims.

**Cause.** Owed demand ignores other traffic, since a copy gives way. The interface's counters do not tell the two kinds apart.

**What failed.** I took it off the room for all demand, and the script passed. Then [an ordinary copy stopped viewers](copy-stalls-rewinders.md) with no failure, which is worse, so it was undone.

**A stated rate.** At e3c0f0ea I ran two real edges behind token buckets of 100 Mbit/s, with 44 viewers and 55 Mbit/s of UDP beside one edge, and killed the other. With 100 stated there were 141 violations of rate and 7 of resume, and 16 were let go. With 45 stated there was none, whether the UDP began before the viewers or after. But that edge's room for newcomers fell from 24 to 1, as the UDP also comes off the stated rate. So the setting avoids the overfilling only by all but closing the edge. With no UDP and 100 stated, the edge carried all 44 with no violation. Each was run once.

**Test.** `KnownBugOfASharedLink.VictimsOverfillALinkThatAnotherProgramUsesSteadily`.

**Later.** [Mended](../stated-links.md), and its test is no longer a `KnownBug`.
