# nginx answered 502 while three edges were ready

**State:** fixed
**Cost:** a request that every edge fails is tried on all of them

An independent tester (a model) found it. Six more edges were listed and not yet started, as the manual's steps have it.

**Cause.** nginx tried six edges at most.

**Fix.** It tries as many as there are.

**Test.** `Proxy.EdgesThatAreListedAndNotStartedCostNobodyAPage`, which failed with nginx without the fix.

The script and its control exit 0.
