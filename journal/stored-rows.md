# Stored rows: old data, the gate and restores

A record changed from a list of places, which one write replaced, to a row for each viewing. Every earlier store and backup had to open whole, and a restore had to keep its promises with no revisions.

## Old values

| Option | Why not |
|---|---|
| Rewrite each disk at its first start | It takes minutes, needs a cursor that outlasts a kill, and an old disk or backup can turn up at any later time anyway |
| Read each old place as a row, and unite the rows | A replica that lags holds an older list, and the union brings back the places that the newer one replaced. In a rolling upgrade the first replica to stop always lags |
| **The same, and the record keeps its list's revision** | Chosen. A merge drops the migrated rows of the lower revision. The conversion is a pure function, and a disk changes by one write |

An erasure covered the lists below its revision, which had three parts, while a row has one number. `generation_of` keeps the order: restored lists, counted epochs, and then times.
A first guess gave every first place its time as its rank. That changed which of two saves of one counted epoch came first, so only a generation that is a time gives a dated rank.

`tests/roles/store/format-3` is what 0.6.0 stored, with each student's list as 0.6.0 offered it. Two of its six replicas lag.

## The gate

Serving 0.6.0's edges would have kept revisions, reservations and notes in the replica, so saving pauses instead.
Upgrading a disk on opening, as 0.5.0 did, leaves no way back after the first replica. Now a replica waits, and changes no position, until `raise-format`.

One that was down must follow later, so it raises its disk on hearing from a peer that has. A new or salvaged disk has the new format on nobody's word, so only one that has also served counts.

`tests/audit/upgrade.py` ran once from 0.6.0, with six replicas and 300 of 0.6.0's players on four cores. One replica went back to 0.6.0 midway, and all were killed eleven times around the raise.
Saving stopped for 13.9 s, which counted 1,181 violations of promise 4 and none of any other. All 139 positions were right afterwards, and each list from before the upgrade was in its order.

## Restores

A restore reads a record, and writes it with the backup's rows added. Ranks of two histories say nothing of each other, so it gives the top rank to the later of the two first places, and to a live one before any restored one.

A restored erasure needs a generation. With the erasure's own, one that a fast clock dated would delete later first saves. With the present time, it would delete a first save whose press came before the restore.
So it gets the least that covers what must go, which for another store's erasure is usually 0. The rows to be spared are first written with that generation.

Times alone used to decide whether a save came before a lost erasure. A backup that holds the save, and a later line of the ledger, now prove it. Without that proof `restore` does the rest and asks.
Refusing the whole restore was rejected, as one student would hold up everybody's recovery.

## Size on disk

`build/store_size FOLDER --viewings N` makes records by the code that takes saves, writes them to one database with a replica's options, and compacts it.
Each student has a random id of 36 characters and one lecture. Each viewing continues from the last, and leaves one run. A replica's log of changes, of up to 1 GiB, comes on top. Each row is one run.

| Viewings of the lecture | Value, in bytes | On disk, with its key | 4 million students, on each replica |
|---|---|---|---|
| 1 | 82 | 100 | 400 MB |
| 3 | 293 | 246 | 985 MB |
| 30, which fills the rows and the marks | 1,395 | 1,130 | 4.5 GB, scaled from 100,000 students |

By its format, 0.6.0's value had 56 bytes in all three cases, and each replaced place left a note of 43 bytes with its key for 30 days. Its size on disk was not measured.

## Processor time

`POSITIONS=1000000 RUNS=1 REPLICAS=3 LOADS=90000:8 benchmarks/store/run.sh writes`, alternately, on four cores of a busy machine. No run lost a position.

| | One replica's share of a core | Its busiest thread beside the network's |
|---|---|---|
| 0.6.0 | 21%, 18%, 22% | 6%, 6%, 7% |
| Rows | 28%, 28%, 26% | 11%, 11%, 10% |

**That was a third more, where the aim was no more.** The loads differ: 0.6.0's generator sent whole records with no times, and this one sends real saves with their runs.
Neither begins viewings, for which 0.6.0 made up to four writes. [Part of it has since been won back](rows.md#winning-the-time-back).

## What is left

These are limits. In the first two nothing that is stored tells what came before the erasure, and in the third the player does not.

- What was played has no date. Where a restore deletes one row of a lecture for an erasure, all that lecture's play goes, and Watched with it.
- An erasure that is dated in the future gets no generation from a restore. An old disk that turns up afterwards can show that student again.
- A player that sends no `pressed_ms` saves with generation 0. If an erased student's shard has lost the erasure, her first save during the restore's reading of the store is deleted with the earlier ones.
