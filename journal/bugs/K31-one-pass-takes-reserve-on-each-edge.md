# One pass takes a stream from the reserve on each edge

**State:** open

**Cost:** none

Shown again by an independent tester (a model). In a full cluster, a student who was playing sent `recover` with her pass to two more edges, and both served her.

**Cause.** Each edge judges a pass alone, and a copy looks like a failover. [The earlier entry](pass-serves-another-viewing.md) says why no shared count may come before a recovery, and what was tried.
A student can collect a pass for each of 16 connections, so the true bound is 16 streams on each edge.

**Considered, and not built.** An edge could give one student at most two streams from its reserve. That lowers the bound, but leaves the case above as it is, which takes one on each edge.
And the third screen of an honest account would be left with nothing after one ordinary crash in a full cluster, [which is itself a bug](tabs-started-together-share-one-pass.md).

**Left to try.** Admit first and count afterwards. Edges would tell the director which passes from elsewhere they are feeding. A pass that is still fed twice after a recovery's time would keep only its latest request.
No victim would wait for that, and a copy would last a few seconds. It needs new messages between edges and the director.

**Test.** `KnownBug.APassIsOwedAStreamOnEveryEdge` is expected to fail.
