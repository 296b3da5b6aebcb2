# Catching up when the disk may be old

## First: compare everything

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

`experiments/catch_up_buckets/run.sh` at commit `f0f72df`: 20 million positions, and the same disk each time, which missed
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

## Then: follow the logs

That price was too high. Until a catch-up ends, its shard has no fault to spare, and 0.2.0 took 23 to 26 s
after an absence of 30 s. The target became 3 s, so we built the second row of the table after all
(`3f9da51`). Its three objections had answers:

- An old disk forks a log. So every start names a new random branch, and a cursor is an offset and a branch.
  A peer whose log does not go on from that mark says so.
- Cursors advance only if replicas follow each other all the time. They now do, five times a second, which
  also mends a missed write at once instead of within an hour.
- A full comparison is still needed. It stays, for new disks and as the hourly search for damage.

The cursor is saved on the disk that it describes, after the changes, so an old disk has an old cursor that is
still true. A viewer's key is in the log once for every save, so a follower gathers up to 64 MiB and merges
each key once. After a start none of those keys is in memory, so they are read on four threads (`97ea324`).

With 20 million positions, 18,000 saves a second, and three replicas and the load on four cores in all:

| Catch-up | First series | Second series, with the machine busier |
|---|---|---|
| After 30 s away | 1.1, 1.3 s | 2.4, 2.2, 2.0 s |
| The same, straight after the fill | 25 s | 23 s |
| With an empty disk | 61 s | 102 s |
| All three at once, after that | 0.7 s | 14.5 s |

The second row was a surprise, and at first looked as if the logs did nothing. The fill runs at the shard's
limit for three minutes, followers fall behind, and a replica that stops then must still read that backlog,
though it has nearly all of it. So a catch-up costs what was missed plus what was not yet confirmed. The same
goes for the 14.5 s, which came right after a refill had put 20 million entries into one log. We left that:
only a bulk load or an overload causes it, and it is no worse than every restart was before.

## Skipping what the replica took itself

It did matter: the test of a short absence had been given 3 s of rest to pass. With its first 0.1 s, a replica
looked up all 5,000 positions of a burst again to find 20.

| Option | Verdict |
|---|---|
| Compare everything when the backlog is long | Not built. It costs 20 s in a large shard, and does nothing for a burst that is small beside it |
| Have edges tell replicas which batches reached all three | Not built. That is untrue of an old disk, so it needs marks on every batch |
| Send hashes of the log first, then what is lacking | Not built. It saves bytes, but adds a round trip to each page of a real absence |
| **Read the replica's own log at the start, and skip the peers' entries that it has** | No new message or format. The backlog still crosses the network, but costs no look-up |

A log entry is synced with its position, so this too is true of an old disk. With 6 million positions written at the shard's
limit, then 30 s away under 18,000 saves a second, on four cores in all: 10.4 and 11.8 s before, and 5.0 and 4.7 s after.
We did not rerun it with 20 million. It does not help when a peer's log is long because that peer was refilled.
