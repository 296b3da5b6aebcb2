# A stream server that restarts with another `advertise` counts twice

**State:** fixed

**Cost:** none

Found by an independent tester (a model). An edge admitted 80 streams for 60, and the crash of that server left 20 viewers with nothing.

**Cause.** [Keeping servers that have left the map](edge-drops-servers-that-director-cannot-hear.md) went by address, and the old one still answered.

**Fix.** A server has left the map only if its name has.

**Test.** `Operations.AStreamServerWithANewAddressCountsOnce`.
