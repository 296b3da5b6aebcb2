# Tests that changed with rows: models, races, storms and the audit

For a second reader. **Weaker** marks what no longer holds.

| Old | New | Why |
|---|---|---|
| `ownership.pml`, on five replicas | `quorum.pml`, with the same bounds or larger, both of its planted bugs and two more | Reservations are gone |
| `ownership.pml`, on one | `rows.pml`, with three viewings and eleven planted bugs | The rule is new |
| `lockstep_test.cpp` | `TwoDevicesThatStartTogether…` requires one write for each save | Writers no longer wait for each other |
| `Ownership.OwesNothingToTheTicketsOfAnotherRecord` | Removed | An epoch no longer orders saves |
| The races judged the order under every fault, with each edge's own clock | **Weaker.** They judge it while replicas are in step and an edge knows their clocks. Otherwise they count it. Two writes that cross may go either way | [One write cannot do better](rows-checked.md#limits) |
| 1,000 races of each kind, and three planted bugs | 300 of five kinds, a third of them twice as long, and seven planted bugs | They add glances, the cap, erasures, restores and clock steps |
| The storm's `PlacesHideReservations` | `PlacesAnswerEarly` | Reservations are gone |
| The storm: no place is pushed out by an older one | **Weaker.** A place that a lagging replica has dated later counts as later | The order is now made on reading |
| The storm: an expired row is "a place that nobody saved" | It counts only if it was acknowledged | A save that reaches one replica now makes a row there |
| The simulated cluster's store had no clock | Replicas and edges have theirs, with the nemesis's errors | Saves are dated by them |
| `rewinds_with_slow_replicas` | The replicas' turn ends when their shortage does | A turn is charged in full as it begins. One that began just before the end ran 13 s past it |
| The audit's `tabs_that_leave` and `race` | The rivals' claims are written earlier and sent late. Their places must be listed though no ticket is answered | A claim that is not late now needs no ticket |
