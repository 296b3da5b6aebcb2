# The first step of an upgrade hung, and advised founding an empty store

**State:** fixed

**Cost:** none

Found by an independent tester (a model), who [followed the changelog](../upgrade-and-seeds-checked.md) on a running cluster of 0.6.0.
It has the package installed before the backup. So the new program asked the old replicas, waited 20 s, and ended with "To begin an empty one, run `convoy positions found`". The true reason was only in a log line far above.

**Cause.** A replica of another release counted as silent.

**Fix.** A command that no replica answers, and that has met another release, ends at once and names it. The changelog has the backup taken before the package is installed.

**Test.** `FormatGate.ACommandSaysAtOnceThatTheStoreRunsAnEarlierRelease` fails without the fix.
