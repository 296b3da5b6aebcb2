# One hung disk kept four sound replicas without a quorum

**State:** fixed
**Cost:** a replica whose disk takes over 4 s for one page refuses to be copied meanwhile

An independent tester (a model) found it. Two replicas restarted beside one whose reads hung, and stayed at 75% for good.

**Cause.** A replica that catches up waits for every peer that neither refuses nor falls silent. The hung one answered probes, and never its reads.

**Fix.** A replica refuses a read that its disk has not answered in 3 to 4 s, and all further ones until it does. Its peers then treat it as they do a frozen one.

**Test.** `HungDisk.ItsReplicaRefusesReadsThoughItStillAnswersProbes`, which failed without the fix. A first test restarted two simulated replicas, and passed without it: there the caller dials again, which fails the waiting call. That dialling was a bug too: a probe that had only just left passed for one that does not get through. A replica now judges its links before it probes them.
Seeded faults hang disks, and `PlantedBug.IsCaught/AwaitHungDisks` catches the bug with only its own fix taken out. With the old order it found nothing in ten minutes.

The script and its control exit 0.
