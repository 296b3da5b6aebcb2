# Hosts that take much of a machine's time break the rate, and delay saves

**State:** open

**Cost:** time. No night has passed on separate machines

[Two nights](../zones-on-separate-machines.md) showed it. In the second, three machines that lost 34 to 54% of their time were on the path of 90% of the violations. [Two later ones](../a-night-on-few-machines.md), on fewer machines, failed too.
So did [two on half-idle networks](../a-night-on-half-idle-networks.md#why), where machines stalled while they lost 30% or more, and hardly otherwise. Nobody was refused in those.

**Trace.** In the simulated cluster we took half of one machine's time for 30 s, in random slices, under 200 viewers. The figures are violations.

| Longest slice | The players' machine | An edge | Four of twelve stream servers |
|---|---|---|---|
| 200 ms | None | None | None |
| 700 ms | 934 of the rate, 13 of saving | 328 of the rate | None |
| 1.5 s | 1,466 of the rate, 158 of saving, one late start | 108 of the rate | 4 of the rate |

Nobody was refused, no frame was wrong, nobody went back, and everybody later continued from their place.

**The faults of saving** came only with the players' own machine, as in that night, where all nine were on the generator that lost half its time. Here each was 5 s of play with no save. By reading, that is a save that falls due during a stall: the player catches its screen up as it wakes, and saves in the same turn.

**Why no fix can work.** A window may lack 480 ms of frames. A player or an edge that does not run for longer than that neither sends, reads nor saves, and promise 2 is judged at the socket too.
Servers are different, as edges hold a lead and can leave them. [They now avoid one that has stalled](stalling-server-is-used-again.md).

**Not shown again.** The nights' 13 refusals. [Several paths from a stall to a refusal](../refusals-with-room.md) were mended after them, and no run on separate machines has confirmed that.
The second night's breach of promise 5 had listed networks, [which pass that bound anyway](listed-zones-merge-apart.md). Nor do these simulations show that stolen time caused all of the nights' violations.

**Tests.** `StolenTime.KnownBugOnPlayersBreaksTheRateAndDelaysSaves` and `StolenTime.KnownBugOnAnEdgeBreaksTheRate` are expected to fail, for those symptoms alone and only while the stalls last. `StolenTime.OnAMachineOfStreamServersRefusesNobody` passes.
