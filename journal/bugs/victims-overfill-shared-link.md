# Victims overfill a link that another program uses steadily

**State:** open
**Cost:** none

An independent tester (a model) found it, in trying [an earlier fix](other-traffic-empties-room.md). Beside 55 Mbit/s of UDP on 100, an edge took a dead peer's viewers, and all of its own lost the rate. 3915fcf refused such victims.

**Cause.** Owed demand ignores other traffic, since a copy gives way. The interface's counters do not tell the two kinds apart.

**What failed.** I took it off the room for all demand, and the script passed. Then [an ordinary copy stopped viewers](copy-stalls-rewinders.md) with no failure, which is worse, so it was undone. A stated `link_mbit_s` that leaves room for such traffic should avoid it, and was not tried.

**Test.** `KnownBugOfASharedLink.VictimsOverfillALinkThatAnotherProgramUsesSteadily`.
