# A replica that kept stalling was named late

**State:** fixed
**Cost:** a replica wakes 40 times a second, also while it is idle

An independent tester (a model) stopped one replica of five for 300 to 550 ms about every 3 s, on real processes. Status named it after 10.5 s, at its fourth stall, where 10 s are promised.
An edge took 7.7 s and a stream server 6.5 s. No student was harmed.

**Cause.** A replica looked at the clock only for its beats, 500 ms apart, until it had once been late for one. A stall counts from when the look was due, so the first stalls seemed too short, or went unseen.

**Fix.** A replica always looks every 25 ms, as a node does that is taken out. The wary state is gone.

**Test.** `ShortStalls.NameAReplicaWithinTenSeconds` begins the stalls at five points between two beats. Four of them failed before.
