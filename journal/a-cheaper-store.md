# A cheaper store

Under routine saves, replicas took [35 to 50% more processor time](rows.md#winning-the-time-back) than in 0.6.0, outside their two busiest threads. The guess was RocksDB's flushes and compactions, and it was right:
with a million positions they were a third of all. With 300,000 they were 14%. A save is in the memtable twice, by its key and in the log of changes, so 32 MB fill in about 7 s.

Each line is three replicas with a million positions, taking 18,000 saves a second from 90,000 viewers for 120 s. Four clusters ran at once on four cores of a busy machine. No run lost a position.
The figures are processor seconds of all three replicas, by thread.

| Change, each by itself | Network | Commits and scans | Flushes | Compactions | All | Most memory of one, MB |
|---|---|---|---|---|---|---|
| None | 19.3 | 27.4 | 6.7 | 17.5 | 70.9 | 564 |
| **Memtables of 64 MB** | 21.8 | 29.2 | 4.9 | 8.6 | 64.4 | 613 |
| Those, and a compaction after eight flushes instead of four | 21.0 | 28.8 | 5.0 | 4.7 | 59.4 | 567 |
| [Peers' changes looked up 64 at a time](../experiments/lookups_of_peers_logs/README.md) | 19.8 | 28.1 | 6.8 | 16.8 | 71.5 | 585 |
| None, twice in a second round | 20.7, 21.9 | 27.5, 27.7 | 6.4, 6.6 | 16.7, 17.4 | 71.3, 73.5 | 616, 436 |
| **Memtables of 64 MB**, twice in that round | 21.9, 21.4 | 28.1, 28.9 | 4.9, 4.9 | 8.2, 8.9 | 63.1, 64.2 | 618, 609 |

In the second round, 106 and 1,703 of 108,000 reads found no quorum in time without the change, and 438 and 1,061 with it. The cause was not traced. In the first round none did.

The larger memtables save 9 to 14%. They cost up to 128 MB more memory, and a restart replays up to twice as much of RocksDB's log, which was not timed.
The other two changes had one run each, and 120 s hold few compactions. 0.6.0 was not run beside them, and by the earlier figures **this does not close the gap**.

Waiting for eight flushes saves more, but compactions also find damaged tables, and `DamagedDisk.ACompactionFindsADamagedTable` failed. We kept four.

The rest of the profile is flat: copying memory takes 9%, and waking threads 14%. Replicas still read each other's whole logs. Sending only the changes' hashes, computed once for each commit, might save a tenth, and was not built.
