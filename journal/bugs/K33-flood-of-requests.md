# A flood of requests keeps newcomers waiting

**State:** open
**Cost:** none

Known from the manual. Frames never wait behind requests, and [silent connections](K28.md) keep nobody out. But requests are answered in their order, so a newcomer's come after the flood's.

**Why nothing at an edge mends it.** A newcomer's first requests are for the page, and for a launch. They carry no token, so they are the same bytes as a flood's, and behind a proxy or a campus's gateway they have the same address.
Any order that favours one favours the other. Turns by address would help only where a flood has few addresses and the edge no proxy, and would let one stranger count as much as a whole campus. That was not built.

**Unread connections.** What sixteen of them hold is bounded: [512 KiB and 4 s of frames each](unread-lead-ins.md). At 4 Mbit/s that comes to 40 MiB by arithmetic, for a student who is signed in and can be signed out. Sixteen slow readers of the same lecture need the same room.

**Test.** None. One expected all 200 requests of a flood to be answered before a newcomer's. Under the sanitizers only 30 were, so it did not show the bug every time, and was taken out.
