# K25: no release night has passed at full size

**State:** open

**Cost:** none

Found by the full-size runs. Two had 19 and 406 violations that no stall explains.

**Cause.** Not wholly known. [The runs](../calm-release-night.md) have what was traced.

**Fix.** None tried. It needs separate machines.

**Test.** None shows it.
