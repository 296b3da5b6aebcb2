# K25: no release night has passed on separate machines

**State:** open, and carried on in [stolen-time-breaks-promises](stolen-time-breaks-promises.md)

**Cost:** none

Found by the full-size runs. Two had 19 and 406 violations that no stall explains.

**Cause.** Not wholly known. [The runs](../calm-release-night.md) have what was traced.

**Fix.** None tried. It needs separate machines.

**Since then** full-size nights have passed [on one machine](../../docs/scale.md#on-one-machine), so the first title, "no release night has passed at full size", is out of date. [Two more](../zones-on-separate-machines.md) failed on separate machines.

**Test.** None can show the bug itself, which takes about a hundred machines and their hosts' stalls. The likeliest cause has `StolenTime.KnownBugOnPlayersBreaksTheRateAndDelaysSaves` and `StolenTime.KnownBugOnAnEdgeBreaksTheRate`.
