# Gathering routine saves

With five replicas the store took [91% more processor time](cost-of-the-fixes.md#050-against-040) than 0.4.0's three. Each edge sent a batch every 10 ms, of two saves or so.
Each replica synced up to 200 times a second, and merged every save five times: once from the edge, and once from each peer's log.

## What each change gains

`convoy bench --tls --edges 17 --until 60` on `release-night` at a scale of 0.25, seed 8501, with the arrivals of 150 s hastened into 45 s: 81,000 saves, and no fault.
All ran on six cores of an AMD EPYC whose other cores were busy. These are all the runs without a profiler, and none broke a promise.

| | Store, processor seconds | Edges | Save, median and p99, ms |
|---|---|---|---|
| 0.4.0, three replicas | 27.4, 27.6 | 112, 113 | 11, 26 |
| Five replicas, before | 55.7, 50.8 | 124, 115 | 12, 48 to 79 |
| Every 100 ms, all edges at one tick (only run with the profiler) | 29.5 | 118 | 70, 201 |
| Every 250 ms, at any tick of 50 ms. Peers' logs are read each second, not five times | 26.1 | 114 | 154, 489 |
| **And one sync for a tick's batches, and followers skip what is stored** | 20.6, 21.0 | 112, 108 | 160, 487 |
| That, with a memtable of 4 MiB | 21.9 | 115 | 157, 487 |
| That, with an insert hint for each slot | An assertion in RocksDB's skip list stops the replica | | |

The two changes in each of two rows were not timed apart. First frames at p99.9 varied from 29 to 169 ms with the machine's load, and the last design's two runs (114, 61) were worse than 0.4.0's (30, 35).
No start in this trace reads the store.

At full size, 3.3 million saves on three shards took 581 s, which is 176 µs each. The earlier night at 0.8 had 355 µs with five replicas and 185 with 0.4.0, both on one shard. **The aim was under 110.**

I guessed that a replica pays 5 µs for a save. A quarter of its time is now the memtable's skip list, at about 9 µs an insert, as its caches are cold when it shares cores.

| Not built | Why |
|---|---|
| Write only the log of changes at once, and the positions later in sorted runs | It would save most of that quarter. But scans, sweeps, erasures and a salvage would each have to read the log too |
| A hashed memtable | Every scan in order would copy it |
| All edges at one tick of 250 ms | Fewer syncs, but a read could wait behind thousands of writes |
| `saved` rides with the viewer's next frames | About 3% of an edge, by estimate, and up to 400 ms more for each answer |

## Who waits

The edge knows of a victim, a ticket and a closed page. Only the player knows that its screen waits, so a save can say `awaited`.
A test of two devices that start together showed two more cases. A claim that finds another viewing first goes on at once, and a prompt write takes the gathered ones along.

The first version had a bug: a save that was being gathered when the edge changed to another store was sent to that one, where its key may mean another platform's student.

## A start, a backup and a restore

`POSITIONS=1000000 benchmarks/store/run.sh disaster`, on six cores, in turns. Seconds:

| | Restart | Empty disk | Backup, processor time | Restore |
|---|---|---|---|---|
| Before | 0.8, 0.6 | 4.1, 4.1 | 1.7, 1.3 | 19.8, 20.1 |
| After | 0.6, 0.6 | 4.6, 4.4 | 1.9, 1.7 | 19.4, 18.2 |
| **Two pages of a restore under way** | 0.6, 0.7 | 3.9, 4.6 | 1.9, 1.9 | 15.1, 17.0 |

A restore is the slowest, as it reads and writes each position on five replicas. The writes alone take 10.5 s.
With 2 million positions, or 400,000 students, on four cores of a busy machine, the three rows restarted in 1.3, 1.7 and 1.5 s, and filled an empty disk in 10, 12 and 16 s.
They **restored in 49, 71 and 143 s**, once each. We put that down to the shared disk, since the first row then took 45 s for a fifth as many, but did not repeat it. 20 million were not run.

## The limit before gathering

The scenario `writes` with three replicas: a save every 5 s from each viewer, 4 million positions, 32 cores, three runs of 10 s. In each row's first
run the host took a tenth of the processor time.

| Viewers | Edges | Saves acknowledged | p99, ms | Committing thread | Network thread |
|---|---|---|---|---|---|
| 300,000 | 30 | All | 148, 50, 54 | 80% busy | 21–26% |
| 300,000 | 100 | 92%, all, all | Over 1,000, 65, 70 | 63–86% | 45–48% |
| 600,000 | 100 | 81%, 86%, all | Over 1,000 twice, 118 | 74–91% | 37–66% |
| 1,000,000 | 100 | 25%, 42%, 32% | Over 1,000 | 80–92% | 60–70% |

The committing thread fills at about 100,000 saves a second. Five replicas have been run only with 90,000 viewers, 30 edges and 1 million positions, on four cores in all.
Each used 43–45% of a core, where each of three used 46–49%, and the p99 was 27–28 ms against 24–31 ms.

## A viewing's first save

It was gathered too, at first, and the figures above are from then. But a second device then got its ticket after up to 0.3 s, and if it had paused by then, the older place stayed first.
An independent tester (a model) saw that in 10 of 20 pauses at 0.2 s. So a first save now leaves at once. [It shares a sync](store-roofline.md) at the replicas.
