# Four short stalls of one stream server refused every newcomer

**State:** fixed
**Cost:** when the healthy servers reach the newcomers' level, a start may begin on the sick one, and is then moved. The map has one more flag

An independent tester (a model) stalled one of three servers four times for 0.4 s, with 72 of 180 slots in use. Every newcomer got `no_slot` until its rest ended.

**Cause.** Edges took a server that was out for one that had gone. So they kept a reserve for one of the other two, and the newcomers' limit fell from 120 slots to 60.

**Fix.** The map says that a node drains only because it is sick. Such a server backs the reserve, as a sick edge did already: victims may use it, and it is let back when the others are full.

**Test.** `ASickStreamServer.LeavesNewcomersTheRoomThatTheyHad`, which also checks that the limit is still 120.
