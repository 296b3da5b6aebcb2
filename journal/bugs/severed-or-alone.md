# A zone cannot tell a cut from the other zones' death

**State:** partly fixed
**Cost:** time, one refusal, or play that is unsaved until the cut ends

The audit and the simulations of [severed zones](../severed-zones.md) showed these. In both cases a zone's nodes receive exactly the same: nothing from outside. So they must act the same, and only a student's attempt can tell the two apart.
Only the second row is fixed.

| What shows | Why it stays |
|---|---|
| An unused link waits at a severed edge | Only a quorum can say that a link is unused, so that edge must not accept it. The page could ask another zone, but learns of those only after signing in. That was not tried |
| In a full cluster, waiting students got in at the severed zone and played unsaved | Fixed. The other zones' refusals looked to the edge like their death. A player now says that it was turned away, and the severed edge then refuses it too |
| With two zones of three dead, a start is refused once | Serving at once would leave a cut zone's newcomers unsaved. Both players could take that answer for a decline, and ask again within the action. That was not tried |
| Of two zones, the one with most replicas freezes, and its viewers go back | The quorum is gone, so promise 4 demands it. No layout over two zones outlasts either. [They go back late](K86-larger-of-two-zones-freezes.md) |
| A busy severed zone's viewers are saved again after 5 to 8 s, and a few stall or are refused | Noticing takes 1.6 s, and each handover needs its notice, a second slot and often a handshake. [Offers in one instant, over 2 s and over 4 s](../severed-zones.md#with-thousands-of-viewers) took 7.5, 5.1 and 7.8 s. The edge cannot see the others' room |

**Tests.** `KnownBug.TheLastZoneRefusesItsFirstNewcomerOnce`, which also checks that it passes, and `SeveredZone.DoesNotServeThoseWhoWaitAtAFullCluster`. The audit's `zone-severed` shows the last row. The first has no test here, and the fourth has its own.
