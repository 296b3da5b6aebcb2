# After two replicas had restarted, all tickets were renewed together every ten minutes

**State:** fixed
**Cost:** a ticket is renewed after 9.5 minutes on average, where it was 10

Found by a model that read the code, and reproduced by a test. After two restarts in a shard, each viewing's next save [takes three writes](K2.md#the-third-fix). All tickets were then of one age, so that rush came back every ten minutes.
Nothing acknowledged was at risk, but a full shard could fail saves. With a shard and its load on four cores, a third of the planned twelve, `store_load` had no failure at the 30,000 writes a second of 150,000 viewers, and 8% and 30% at three times that.
No run with real players has shown it.

**Cause.** Every ticket was renewed at the same age.

**Fix.** The age depends on the viewing's id, and lies between nine and ten minutes.

The first rush stays. No save may be acknowledged under a ticket from before the restarts, so putting a renewal off would leave that save unacknowledged too.

**Test.** `Saving.TicketsOfOneMomentAreNotAllRenewedInOneRoundOfSaves`.
