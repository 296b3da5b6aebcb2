# Why the position store has no leader

Saves must not pause when a replica dies, and an acknowledged position must survive a replica that
comes back with an old or empty disk.

| Option | Why not, or why |
|---|---|
| etcd | In trials made before this code, 3.4 took 18,000 writes a second at 100,000 keys but not at 5 million (p99 20 s), and a member restarted from an old disk voted and lost 100 of 100 acknowledged writes |
| PostgreSQL with Patroni | Fast enough in those trials (146,000 a second), but a failover takes 20 s or more |
| Raft of our own | Not built. An election is a pause, and Raft too trusts its disks |
| **Two of three, newest version wins** | A position is a register and needs no log. The client asks all three and goes on with the first two, so a failure needs no detecting |

Reads, writes, write-backs, catch-up, moves and restores are all one operation on the disk: raise this
key to at least this value, and say what it holds. That is why every retry is harmless.

## Incarnations are random, not counted

A replica can acknowledge a write, lose its disk and catch up before the second replica has that
write. The usual cure is a vector of restart counters. But a counter must be recovered from the peers
and synced there, and the disk is the thing in doubt. Here a start takes a random name, and two
answers are a quorum only if each replica names the other's. Nothing is stored, since a peer that
restarts must meet both others again before it votes. What counters gave for free was order: a late
hello from a dead incarnation must not displace a newer one. So a hello names the incarnation that it
replaces.

With that check switched off, the simulation finds a stale read within its first 22 seeds. It is the
hardest of the data bugs to find; acknowledging after one replica and skipping the catch-up both fail
on the first seed.

## No separate step to found a store

A new disk cannot tell the first start ever from its own replacement. Founding shard by shard would be
a trap: an operator adds a shard to the config, its three new nodes found a layout of their own, and
answer "no position" for a third of the students. So a store is founded only if *every* node of the
config is new, and in that case the new nodes become spares.

## What went wrong

- **A full disk aborted the replica.** Debian's RocksDB 7.8 is built with assertions, and one fires when
  its own `LOG` file cannot be written. Only the test on the real library showed it. RocksDB now logs
  through ours.
- Reopening RocksDB after an error may drop the tail of its log, which is an old disk without a
  restart. So a disk error counts as a restart: new incarnation, full catch-up.
- The first planted "accept an old layout" bug was never caught, because it was no bug: the answer
  still carried the newer layout, and the client threw its batch away. It now withholds that too.
