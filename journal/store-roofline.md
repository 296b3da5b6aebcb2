# What a save should cost

**On one shard a replica takes 39 to 43% less time under a night's saves. That is still about four times the roofline.**

## Problem

The store took 612 of the cluster's 3,850 processor seconds in [a shortened night](towards-the-full-night.md#beside-040), and 1,897 of 9,677 in a whole one.
That is 40 µs for each save at each replica. RocksDB's skip list had over a quarter of it, as each insert misses the cache dozens of times. The kernel had 29%, mostly for syncs, messages and their wake-ups.

## The roofline

For one replica of one shard, with 12,000 saves a second from 31 edges. The prices of a message and a sync are estimates from this virtual machine's profiles.

| Work | A second | Each | Share of a core |
|---|---|---|---|
| Find a key, merge, and append to a log | 12,000 | 1 µs | 1.2% |
| Wake for a batch or a roll call, and answer | 190 | 70 µs | 1.3% |
| Sync | 20 | 200 µs | 0.4% |

## What each change gains

The five replicas of one shard ran different builds, so that all met the same writes and neighbours. `store_load` sent 12,000 writes a second from 31 clients for 30 s, changed to make no reads
and to send some at once, as first saves go: 500 a second as in the night's first five minutes, or 100 as in its rush. The machine was busy. Processor seconds, in two runs:

| | 500 at once | 100 at once |
|---|---|---|
| Before | 11.3, 8.7 | 6.8, 6.3 |
| **A memtable that is sorted only when it is read** | 8.3, 6.0 | 4.6, 4.1 |
| **And first saves share syncs, values are copied less, and a follower drops what it has before it gathers** | 5.3 (second run) | 3.6 (second run) |

The last three were not timed apart. A first save still leaves its edge at once, and a replica may hold each of its two rounds for 8 ms. Victims and reads wait for nothing.

**`convoy bench` now gives a shard 150,000 viewers**, as the manual advises, so a night has one where it had three. That saves two thirds of the batches, roll calls and routine syncs.
It was not timed by itself. 0.4.0 still runs a night on three shards, so a part of any comparison with it is this setting.

What is left is flat: no function of ours has over 4%, and the kernel has a third.

| Not adopted | Why |
|---|---|
| Write only the log at once, and the positions later | The memtable takes the same cost away with no new format. Not built |
| Gather first saves again | [It put the wrong place first](gathered-saves.md#a-viewings-first-save) |

**The first memtable made a restore three times slower**, at 98 s for 2 million positions. RocksDB skips its filter once a memtable holds a deleted range, and each look-up then walked
thousands of empty slots. Random writes fill every slot, so only timing the restore showed it.

## A start, a backup and a restore

Five idle replicas on five or six cores in all, with five positions a student. Seconds. Other jobs shared the disk, and in the rows of 2 million perhaps some of the cores.

| Positions | Build | Restart | Empty disk | Backup | Restore | A replica's processor time in it |
|---|---|---|---|---|---|---|
| 2 million | Before | 1.1, 0.8 | 9.1, 8.5 | About 5, and 8 of waiting for a director | 37, 33 | 24, 23 |
| 2 million | With the changes above, and blocks apart | 0.8, 1.0 | 9.3, 6.6 | 4.8, 3.7 | 40, 28 | 19, 18 |
| 400,000 | And more under way | 0.3 | 1.1 | 0.7 | 3.2 | 2.4 |
| 4 million | The same | 2.0 | 14 | 7.4 | 42 | 40 |

The [143 s](gathered-saves.md#a-start-a-backup-and-a-restore) did not come again. 20 million positions were not run. A restore is still the slowest, as five replicas read and write each position.

| For a restore | Result |
|---|---|
| **Blocks apart:** a table's last positions no longer share a block with a whole commit of the log, which each false hit of the filter unpacked | A replica's time for 3 million: 28 s, from 31. It was 38 before all changes. One run, side by side |
| Compress only the last level | 27 s, for more disk |
| Compact after eight files, not four | 33 s |
| **8,192 positions under way, not 4,096**, as the command and the replicas took turns | 800,000 in 7.2, 8.3 and 7.5 s, from 9.8, 10.2 and 9.3. The p99 of 18,000 saves a second beside it rose from 301 to 326 ms |
| Batches of 1,024 | 8.0, 9.2 and 8.9 s alone, and 7.4, 7.5 and 7.0 with the row above |
