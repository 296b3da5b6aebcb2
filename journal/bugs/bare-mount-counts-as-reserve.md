# A stream server that starts on an empty folder counted as the reserve

**State:** fixed
**Cost:** new fields in deliveries and in a node's report. While an edge lacks the lectures or the platform's keys, the others take fewer newcomers

An independent tester (a model) found it. It is what [a fix](unready-server-counts-as-reserve.md) left, and 3915fcf has it too. After another server's death, 12 of 46 screens stood still.

**Cause.** An empty folder is no trouble, as a new cluster has one. Reading found the same mistake four more times. An edge with an empty folder or with no keys counted as the edges' reserve. The director counted an unready server's slots as free.
An edge still offered such a server's slots to newcomers and bookings, so a full cluster answered `no_media`. A drain could leave only the empty node.

**Fix.** A node says whether it has lectures, and whoever knows of some judges it. An edge passes over a server that cannot serve while another can (`Server::usable`). The director does the same for both roles (`Entry::takes_load`).
A node of 3915fcf says nothing, which counts neither way: otherwise an upgrade of a cluster with only synthetic lectures would pass over every new node.

Making the empty node unready was rejected. At the first ingest every edge could be unready for a moment, and a proxy would drop them all. An edge whose clock differs from the platform's still counts, as it serves victims.

**Left.** By reading, `Member::spare_edge` can still name such an edge in a refusal's `also_try`. That costs a victim a handshake, and one of the three extra edges of that round. A bare edge answers `edge_full` and names another, and each round draws anew. It was not changed: the map marks such an edge as `spent`, like one that may still have room for victims.

**Tests.** `Admitting.AServerOnABareMountPointHasNoRoomForAnybody` and the four of `ThreeNodes`.
