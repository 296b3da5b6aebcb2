# After a short outage HAProxy marks every edge down

**State:** open
**Cost:** none

An independent tester (a model) found it, in trying the latest fixes. Packets to the edges were dropped for 0.6 s six times, and 35 of 570 requests got 503. With the settings of 3915fcf none did.

**Cause.** [An earlier fix](haproxy-gives-up-with-a-good-edge.md) marks an edge down at one failed connection, and its timeout of 1 s races the first resend.

**Fix.** None yet, and none was tried.

**Test.** None in the project yet.
