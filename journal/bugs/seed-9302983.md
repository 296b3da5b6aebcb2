# A viewer of a deaf edge goes back although the store has a quorum

**State:** fixed
**Cost:** none

Seed 9302983 showed it in 0.5.0, and still did when an edge that hears nobody had begun to count as severed.
A stream server freezes at 16.9 s. From 17.4 s an edge can send but not receive. At 18.5 s one of its viewers goes back.

**Cause.** The edge had let the viewer go, and then answered an earlier save with `no_quorum`, although it heard nobody. The player went back by itself.

**Fix.** An edge that hears no stream server, while others may be able to save, answers with a ticket.

**Test.** None but the seed.
