# K30: tests that were loosened after a failing run

**State:** fixed, but for the stall that the ten-slot seeds still find

**Cost:** none

Found by a reading of the journal. A model that had loosened none of them examined each.

| Test | Verdict |
|---|---|
| The overload seeds' slots | Back at 10, for one seed in 100, with [K14](k14-buffered-speed-change.md), and with the two-device students. [One of 4,000 such runs still fails](overtaken-seek-loses-stream.md) |
| `renditions.test.ts` | [The old test was wrong](K30-renditions.md) |
| `MachineGauges` | The old limit is back in `TellAPartOfACoreToWithinATenth`. The result depends on how idle the cores are, which the test now supplies |
| `Detection.ADeafServer…` | The old test was wrong. It gave a server up after 580 ms without an echo, 180 of them silent. A blackout of 250 ms leaves 680 ms of both, and `TheSilenceAfterABlackoutBetweenNodes…` demands that it is no death. The present limit still fails an edge that counts from the last frame |
| `ABadLink` | The old test was wrong. It kept a class at full speed at the price of one viewer's rate. That is promised, and `OneOfAFastClass.KeepsTheRate…` demands it, whereas no time for a merge is. The 120 s are tight: 80 s at 4.3% and the rest at 6.7% take 118 |
| The audit's window across a refused seek | The old judge was wrong. A seek breaks the screen's run, and a refusal may take 500 ms, so two lawful ones fail a window that spans them. The socket's run is still judged across them, and the screen's from each refusal on |
| `Placement.HoldsReleaseNightOnFortyEdges` | The old 90% belonged to a director that aimed at 80% by handing viewers over. Today's first acts at 1.2 shares, which is 90% here, so it must pass that. It reaches 91.7% with 2,130 handovers, where the old test allowed 18,000. The limits are 93% and 3,000, and newcomers are refused from 97.5%. Acting at 1.15 shares was tried: it reached 94.3%, and failed another test |
