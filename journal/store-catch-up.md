# Catching up when the disk may be old

A replica catches up after every start. That must be right with any disk, and take under a minute at
20 million positions after a short absence.

| Option | Verdict |
|---|---|
| Copy everything | Built: the last row below. Too near the limit, and a gigabyte for every restart |
| A change log at each replica, and a cursor into each peer's | Not built. The cost follows the absence, which is the attraction. But an old disk forks a log, cursors advance only if replicas follow each other all the time, and a full copy is still needed when the log is too short |
| Digests kept up to date on every write | Not built. Half a minute of saves touches 140,000 scattered keys, so useful buckets are tiny and number millions. They must also be kept in step with the data through crashes |
| **Digests computed on demand, a page at a time** | The replica scans a page and sends a digest for each bucket of it. The peer scans the same range and returns the buckets that differ |

The last keeps no state and adds nothing to a write. It compares contents, so no history of either disk
can fool it. The same request serves a new disk, the hourly repair, backups and moves.

`experiments/catch_up_buckets/run.sh`: 20 million positions, and the same disk each time, which missed
30 s of 90,000 viewers' saves. Two runs each, on 9 cores beside two other store benchmarks:

| Positions in a bucket | Seconds | Positions fetched | Network |
|---|---|---|---|
| 2 | 20.8, 17.6 | 0.5 million | 186 MB |
| **8** | 23.4, 19.7 | 1.4 million | 115 MB |
| 64 | 37.6, 28.9 | 8.2 million | 439 MB |
| A whole page: a full copy | 79.8, 55.5 | 20 million | 1,061 MB |

An earlier run on the idle machine, cut short by its time limit, gave 18.5, 20.2 and 29.7 s for the
first three. Eight sends the least, and two is only 10% quicker on loopback, where bytes are free.

I guessed 8 s, from scanning at 4 million keys a second. At about 20 s for every small bucket, the scans
are evidently the floor. More pages in flight should shorten it on a large machine, but on a small one
they would take cores from the two replicas that are the shard's only quorum, so it stays at two for each
peer. The price of this design is that a restart always costs time in proportion to the shard.
