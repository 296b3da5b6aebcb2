# K30: tests that were loosened after a failing run

**State:** open

**Cost:** none

Found by a reading of the journal. They are the overload seeds' slots, `ABadLink`, `Placement.HoldsReleaseNightOnFortyEdges`, `MachineGauges`, `Detection.ADeafServer` and the audit's window across a refused seek.

**Cause.** Not examined, but for [the renditions test](K30-renditions.md).

**Fix.** None tried. The seeds' slots wait for [K14](k14-buffered-speed-change.md).

**Test.** The old limits are not back.
