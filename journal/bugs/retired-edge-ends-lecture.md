# A proxy's 404 for a retired edge ended the lecture

**State:** fixed

**Cost:** none

Found by an independent tester (a model). A change of speed stopped the lecture with "This lecture isn't available".

**Cause.** `Api` kept asking the edge that had answered last, and took any status below 500 for its answer.

**Fix.** A refusal from an edge's own address counts only if it has the header with which edges let any origin read it. Otherwise
the next host is asked.

**Tests.** "a proxy's 404 for an edge that it no longer has ends no lecture" in `web/test/connections.test.ts` failed before the
fix. The script and its control exit 0.
