# A lagging replica, or an edge that has just started with a wrong clock, can put the earlier place first

**State:** a limit of saving in one write. Release 0.6.0 kept the order, with up to four writes
**Cost:** the order of two places. Both are offered, and Play takes the first place back

The seeded races found it, and an independent reader (a model) filed it. A claim is delayed, and reaches a replica that has missed the first place's later saves. That replica gives it the lead, and the merge keeps the higher rank.
Two saves that cross may go either way too. So may those that an edge dates by a wrong clock of its own, before it has heard the replicas'.

**Cause.** Each replica decides alone whether a save leads. [A veto was considered](../rows-checked.md#limits).

**Test.** `Ownership.NoOutageLosesAPlace` allows a wrong order in 2% of its races. The order is judged in full only while replicas are in step and clocks are known.
