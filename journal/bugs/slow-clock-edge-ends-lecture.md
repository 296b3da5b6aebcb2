# One edge with a slow clock ended a lecture

**State:** fixed

**Cost:** a request for a removed lecture goes to up to seven edges

Found by an independent tester (a model). A successor said `not_found` for a lecture that was released ten minutes before.

**Cause.** The player took one edge's word as final.

**Fix.** After `not_found` it asks the other edges, and gives up only if none admits it. The C++ player did not change.

**Tests.** "one edge that does not find the lecture does not end it" in `web/test/connections.test.ts` failed before the fix. The
script and its control exit 0.
