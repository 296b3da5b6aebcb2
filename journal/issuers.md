# The first issuer keeps the plain ids

[Four bugs](bugs/lost-shard-flips-issuer.md) later gave each shard a copy of the record, and made the choice by consensus.

## The problem

Positions were stored under a token's `sub` alone. Moodle numbers its users, so after a change of platform the new student 17 got the old one's
places. 0.3.0's records do not say whose they are, and must still open.

| Option | Verdict |
|---|---|
| Prefix every id, and migrate | The migration must be told the issuer, and nodes of two releases would disagree during an upgrade |
| A setting that names the owner of the plain ids | Whoever changes `issuer` and forgets it gets the wrong answer |
| A record in etcd, or in the key folder | Neither is in a backup of the positions |
| **A record in the store, written by the first edge that has an issuer** | Chosen. Nothing is rewritten, and backups carry it |

This was a judgement about safety, and only the last was built.

A register keeps its highest version, so the claim's epoch is its time, inverted. It ranks as restored, so that a backup's older claim beats
one that a new store has been given meanwhile. Edges read it every 5 s. Places that a later issuer's students save in a new store before the
restore are lost to them.

An edge that has not yet read the record fails reads and saves, as it would without a quorum. So one that starts while the record's shard
is down saves nothing, in any shard.

A token from a launch lasts 12 hours, and so names its issuer. A cluster with no `issuer` uses the plain ids.
