# Opening the stores of 0.2.0 to 0.4.0

Records became lists of places under a revision, and old disks had to come through whole, also if killed on the way, or if one turned up months later. The options were judged by argument.

| Option | Verdict |
|---|---|
| Back up, found a new store, restore | Needs an operator, and a late disk belongs to another store |
| Rewrite every value at the first start | Minutes for a large shard, and a half-done state to test. The old reader must stay anyway, for backups and salvages |
| Set a late disk aside while a migrated quorum serves | A replica must ask its peers before it may open its folder, and the files that are set aside keep erased students |
| **Upgrade each value as it is read, and mark the folder in one write** | Chosen. There is no half-done state, and a late disk is just an old disk |

One case still needs setting aside. A node that was replaced deletes its positions, and so does one that takes a new seat, and a late disk may hold a save's only copy.
So a disk that has not served since the upgrade writes a backup of itself before it discards anything. A backup, unlike a copy of the folder, can be restored, and the ledger then applies to it.

Upgrading on reading rests on one property: two old values merge after the upgrade as they did before, and an erasure covers what it covered. `OldValues.MergeAfterTheUpgradeAsTheyDidBefore` checks it.
So a live epoch becomes the generation, and a restored one the counter of generation 0. A day never enters a revision, because two replicas can give one save different days.

A counted epoch tells no time, and the ledger needs one. Such a save gets the start of its day, plus its epoch in microseconds, which keeps a day's saves and erasures in order.
The log of changes is dropped, so a replica that lagged compares every position once.

Requests and replies now carry a version. 0.4.0 can show no refusal, and dials again after 50 ms if its link is closed. So a replica leaves it unanswered, and names it in its own log.

`tests/audit/upgrade.py` upgraded two shards under 300 viewers of 0.4.0, and killed the replicas 11 times in their first starts. No position was lost and no frame was late. Saving stopped for 7.8 s.
