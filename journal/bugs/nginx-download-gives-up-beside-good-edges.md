# Behind nginx, downloads got 502 while six of nine edges were well

**State:** fixed
**Cost:** a download for which no edge has room is tried on all of them, as with HAProxy. The settings must be written again

Found by an independent tester (a model). 22 of 300 requests failed.

**Cause.** The cure of [the same bug for pages](nginx-gives-up-with-good-edges.md) left out the copies' location, which tried three edges.

**Fix.** It tries as many as there are.

**Test.** `Proxy.EdgesThatAreListedAndNotStartedCostNobodyAPage`.
