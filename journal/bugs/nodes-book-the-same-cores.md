# Nodes on one machine each booked the same idle cores

**State:** partly fixed
**Cost:** under a crowd whose handshakes fill the cores, newcomers are refused before the machine is full of viewers

An independent tester (a model) found it. With 124,000 viewers on 32 full cores the rate broke up to 515,856 times, and at most six requests were refused.

**Cause.** A node's room is what it runs and what lies idle. Its neighbours counted the same idle time.

**Fix.** The director gives each machine [one budget](../machine-budget.md).

It then still [closed with the cores full](../machine-budget.md#why-the-first-refusal-came-with-the-cores-full), as it took handshakes for idle time and kept its margin only of what the players left. Both are mended.

**Still open.** Offered twice what fits, four cores that players share had 53 to 1,456 rate violations, where they had 2,664 to 6,045. Under a host's lasting theft, the door shuts only after about 30 s. A machine that runs no edge has none, and nor has a link that nodes share. A zone's loss on full shared machines has not been shown to hurt nobody.

**Tests.** `MachineBudgets.*` and `MachineMeter.*`.
