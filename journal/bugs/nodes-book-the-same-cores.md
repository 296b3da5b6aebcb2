# Nodes on one machine each booked the same idle cores

**State:** partly fixed
**Cost:** under a crowd whose handshakes fill the cores, newcomers are refused before the machine is full of viewers

An independent tester (a model) found it. With 124,000 viewers on 32 full cores the rate broke up to 515,856 times, and at most six requests were refused.

**Cause.** A node's room is what it runs and what lies idle. Its neighbours counted the same idle time.

**Fix.** The director gives each machine [one budget](../machine-budget.md).

**Still open.** If another program grows with the load, as players on the same cores do, a fast rush can still fill the machine before refusals begin. A machine that runs no edge has none, and nor has a link that nodes share. A zone's loss on full shared machines has not been shown to hurt nobody.

**Tests.** `MachineBudgets.*` and `MachineMeter.*`.
