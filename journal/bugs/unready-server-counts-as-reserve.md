# A stream server that had lost its library still counted as the reserve

**State:** fixed

**Cost:** none

Found by an independent tester (a model). One of three servers lost its library's folder, and the other two filled to two thirds. When one of those was killed, 11 or 12 of 45 screens stood still.

**Cause.** An edge counted the slots of every server that answered and did not drain. Nothing told it that a server was unready.

**Fix.** A server says so in its deliveries, and edges treat it like one that drains: it is no reserve, and its streams move. If all say so, nothing changes.
[A later fix](bare-mount-counts-as-reserve.md) mended what this left.

**Test.** `Admitting.AServerThatHasLostItsLibraryIsNoPartOfTheReserve` fails without the fix.
