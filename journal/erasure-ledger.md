# An erasure that outlives the store

A restore of an earlier backup into a new store brought erased students back. [No rule inside the store can prevent it](bugs/lost-shard-undoes-erasure.md):
with and without the erasure, the new disks and the backup have the same bytes. The options were judged by argument, and none was measured.

| Option | Verdict |
|---|---|
| Copies in the other shards, as in 0.4.0 | 329 lines. They do nothing for one shard, a new store or a snapshot of every disk. Deleted |
| Rewrite the backups | `erase` cannot know where they all are |
| A list in the library or in etcd | The library may be a folder on each machine, and etcd holds only what can be rebuilt |
| **A file of hashes and times, written before the erasure** | Chosen. About 330 lines, so the code did not shrink as we had expected |

## A ledger that is not the right one

The first sketch asked only that the file exist. That fails twice. After a total loss the nightly backup makes a new, empty ledger, which a restore would then trust.
And `erase` on one machine with `restore` on another gives each half a list.

So a ledger names each store that it covers, with the time at which it took that store on. The store keeps that time as a fact, and each backup carries it.
`erase` and `restore` refuse any other ledger. `backup` only says so, as a backup is worth having anyway. An old copy of the right ledger cannot be told from a current one, so `restore` shows its last date.

## Which saves it erases

In the store an erasure is a generation above all that the student has, so no clock matters. The ledger has only the clock's time, which must spare later saves.

- The store's generation can lie ahead of the clock, after one wrong clock. Writing that to the ledger would erase saves made after a loss, so the ledger gets the clock.
- For the same reason a place counts as saved no later than its backup began.
- A backup that holds the erasure itself is not filtered: what it has outlived the erasure.
- A hash is of a stored id, and two stores may give the plain ids to different platforms. So each line names its store's first issuer.
- An erasure that only another store's backup knows deletes restored places, but no live save. That store may have been a copy for trials.

A node that was replaced hears of no erasure. It could follow them for ever, but nothing can use its positions again, so it deletes them all once its successor serves.

## Restoring beside what is there

A restore interleaves two lists by the times of their saves, and keeps each one's order. Places from another store are marked, and go below live ones.
Always taking the union offered every student a place that they had gone on from, even in a healthy store. Within one generation nothing was lost, so there the later list stands alone.
After restarts the generation has moved, and the old place is offered. That costs a needless offer, where the other choice could lose a place.

## What a review found

Each of these has a test in `restore_test.cpp` that failed.

| Fault | Remedy |
|---|---|
| A student who was erased while a restore ran came back, as it had read the erasures once | Each answer of the store carries her erasure, so it goes by that |
| A list that a viewing made between the restore's scan and its erasures kept an erased place | Those records are read again afterwards |
| A second erasure was passed over if the first lay ahead of the clock | The ledger's time is above the student's last erasure |
| A mended erasure's time was lowered to the clock, so the ledger later erased saves that followed it | It keeps its time |
| `erase` wrote to a ledger that `--new-ledger` had replaced | It asks the store each time, and goes on unasked only while that shard is out of reach |
| Slow clocks begin no generation, so a list made after a loss passed for a later one and the backup's place was dropped | Its first place must be the later one too |
| A fifth place pushed out a live one, by the edge's rule about browsers | A backup's place takes only free room, unless the backup's goes first. Going by time alone still cost 14 of 300 students a place in a healthy store |
| A ledger that was cut within its last line passed for a failed write, and lost that erasure | It is refused. A write that fails takes its bytes back |
