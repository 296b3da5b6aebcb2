# 500 connections with no token locked every teacher out of a studio

**State:** fixed
**Cost:** none

An independent tester (a model) found it. One address held 520 connections, and every teacher's was closed.

**Cause.** A full studio dropped the newest connection.

**Fix.** `OpenSockets` makes room by the edges' rule: the address that holds most gives up its oldest. A connection whose request is being handled goes only if all are. Only a teacher's token can keep one in that state.

**Test.** `StudioHttp.AFloodOfIdleConnectionsClosesOnlyItsOwn`, which failed without the fix.

The script and its control exit 0.
