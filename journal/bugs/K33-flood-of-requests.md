# A flood of requests keeps newcomers waiting

**State:** open
**Cost:** none

Known from the manual. Frames never wait behind requests, and [silent connections](K28.md) keep nobody out. But requests are answered in their order, so a newcomer's come after the flood's.

**Why nothing at an edge mends it.** A newcomer's first requests are for the page, and for a launch. They carry no token, so they are the same bytes as a flood's, and behind a proxy or a campus's gateway they have the same address.
Any order that favours one favours the other. Turns by address would help only where a flood has few addresses and the edge no proxy, and would let one stranger count as much as a whole campus. That was not built.

**Unread connections.** What sixteen of them hold is bounded: [512 KiB and 4 s of frames each](unread-lead-ins.md). At 4 Mbit/s that comes to 40 MiB by arithmetic, for a student who is signed in and can be signed out. Sixteen slow readers of the same lecture need the same room.

**Test.** `FloodOfSocketThreads.KnownBugKeepsANewcomerFromAnotherAddressWaitingToItsEnd`. The edge's own thread stands still until a socket thread has read 200 requests and then a newcomer's, so the clock decides nothing. It showed the bug in 300 runs of 300.
An earlier one had no socket thread, and raced the loop. Under the sanitizers only 30 of the 200 came before the newcomer, so it was taken out.
