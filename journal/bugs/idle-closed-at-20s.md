# A connection that was never admitted was closed after 20 s, not 60 s

**State:** fixed

**Cost:** none

Found by an independent tester (a model). A refused player that sent nothing, as the protocol says, lost its connection.

**Cause.** The rule for silent viewers came before the test for admission. Only a refusal for a shortage moved the minute on.

**Fix.** Silence counts only once admitted, and every refusal starts the minute from its time to retry.

**Test.** `Conduct.ARefusedConnectionMayStaySilentForAMinuteAfterItsTimeToRetry`. It failed before the fix. The script and its control exit 0.
