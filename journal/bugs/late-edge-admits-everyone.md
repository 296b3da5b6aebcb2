# An edge that was let run a quarter of the time never closed its door

**State:** fixed
**Cost:** two more readings of the clock in each turn of the loop

An independent tester (a model) stopped an edge for 75 ms of every 100, as a host or a hidden quota would. It admitted 1,700 students or more, and all of the first 300 lost the rate.

**Cause.** The edge took idle cores for time that it could have, and was sure of half a core anyway. So it was never saturated, and blamed late frames on its link or on nobody.

**Fix.** It [measures the time that it is denied](../processor-account.md#the-time-that-a-node-is-given), and books against the rest.

**Tests.** `MachineGauges.CountOnlyTheTimeThatIsGivenOnceItHasLongBeenDenied` and `EventLoop.WantsTimeForItsTurnsAndNotForItsSleep`.
