# A node asked a throttling store for the same descriptions with no end

**State:** fixed
**Cost:** a repeated read that fails raises no alarm while others are answered

An independent tester (a model) found it, in trying earlier fixes. After a start, with 200 lectures in the log and 50 requests a second allowed, an idle node sent 190 a second and called the library unreadable.

**Cause.** One failed read threw away every answer of its batch, so all were asked for again in each scan.

**Fix.** The answers that came are kept. A failure is an outage only if the batch is of known changes, or got no answer. A cap on reads in each scan was weighed, but would delay edits in a store that lags. So the bursts remain, but end: in the script 2 of 30 cold starts were still refused, a minute after the start.

**Test.** `LaggingStoreTest.ThrottledRereadsAreNoOutageAndComeToAnEnd`. The script and its control exit 0.
