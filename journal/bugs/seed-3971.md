# Hung disks that end the quorum keep victims waiting

**State:** open

**Cost:** such victims go on after 3.02 to 3.06 s, where 3 s is promised

Seed 3971 showed it once the simulation could hang disks. Three replicas' disks hung and a fourth was frozen, when a stream server was killed. One victim was traced: it got two tickets, and was never told `no_quorum`. It went on when the disks returned.

**Cause,** by reading. A replica says that it serves until its disk has hung for two rounds of its chores, and an edge believes that for a second more. So it takes the failed saves for a stall on their way.

**Fix.** None tried.

**Test.** `KnownBug.HungDisksThatEndTheQuorumKeepVictimsWaiting` runs that seed in that weather, in place of the sweep of seeds, and allows only this symptom.
