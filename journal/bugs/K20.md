# Starts miss 500 ms near a failure

**State:** open
**Cost:** none

Known from the audits before 3915fcf. No fix was tried.

[Seed 700876](seed-700876.md) is one more case. The web player's case has the expected failure "a
recording starts late if its edge freezes just after it has admitted". The others have no test: a
simulation of 50 starts at a 120 ms round trip, around a cut between an edge and the stream servers,
broke no promise.
