# A zone's return overfills the other zones' stream servers with padding

**State:** fixed
**Cost:** distant links to a slow or busy server are warmed later, or less, so a first lead-in there can take more round trips

An independent tester (a model) found it, and wrote this account as far as the cause.

**Trigger** Three zones; stream servers have 30 Mbit/s, truly stated. The cluster is full. A zone 30 ms away is killed, which everybody survives. It is started again, with its four edges.

**Expected** Viewers in the healthy zones notice nothing.

**Got** 16 to 27 of 31 lose the rate (219 frames in 10 s), and both servers shed about 30% of their streams. Where the returning edges brought no server, 4 of 14 viewers were let go.

**Runs** 3 of 3. If the zone stays down, none suffers.

**Cause** (by reading) `StreamServer::ship` sends each new distant link 1 MB of `WarmUp` padding (`roles/stream/warm_up.h`), neither booked nor paced. That fills the link, and `Room` takes it for lost capacity. It needs one ingested lecture in the library.

**How ordinary** Any restart of distant edges beside full, slow links. With 100 Mbit/s and eight edges it held, in one run.

**Fix.** All edges' padding together takes half of what the streams leave of the link, and none while the server is in trouble or in debt. No step is more than the link carries in a tick.

**Test.** `Distance.PaddingTakesOnlyWhatALinkHasToSpare`.

**Left.** A link whose rate is neither stated nor found sets no pace.
