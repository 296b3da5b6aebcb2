# A young cluster with memory refused newcomers for eight seconds

**State:** open
**Cost:** About 390 refusals with `edge_full`, while 150 viewers played on four edges for 266 each

An independent tester (a model) found it, [once](../testing-long-messages.md). Four clusters shared two cores, of which about one was busy.

```sh
convoy bench --trace class.csv --buffer 0 --slots 520 --edges 4 --stream-servers 4 --edge-memory 4
```

400 students arrived in 20 s. Most who came between 8 and 16 s were refused, long before the first fault, and two edges had no viewer. Every refusal was in time, and no node logged anything.
The same run without memory, and with 0.6.0, had no such spell at the same moment. Nor had ten repeats of the first 18 s with memory, or ten without.

**Cause.** Unknown, as the record lacks `short_of`. Memory may have no part in it. That empty edges took nobody suggests [the machine's budget](../machine-budget.md), which other programs on the same cores lower.

**Test.** None.
