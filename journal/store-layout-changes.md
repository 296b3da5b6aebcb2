# Replacing a replica and adding a shard

## Who copies the keys

| Option | Verdict |
|---|---|
| The new replicas pull from the old shards | Not built. Faster, with no detour, but each replica needs durable progress, and a second rule for when it may vote |
| **The command reads from two replicas and writes like any client** | It is a backup piped into a restore, with the same two classes. The replicas know nothing of a move but the layout |

While the layout says "moving", a moving key needs a quorum of both shards. The copy is read under
that layout, so both replicas that it reads have stopped taking writes under the one before. The
command keeps no state: it looks at the replicas, takes the next step, and looks again. An interrupted
copy therefore starts over, and what it had copied costs a read each.

Moving 10 million positions took 81 s in one run, while 18,000 saves a second kept a p99 of 21 ms.
That is quick enough for something done once a year.

Each new shard takes the last slots of every other, instead of slots chosen by jump hashing. Shards are
then equal to within one slot, and what an old shard gives up is a few ranges, which it deletes in the
same write that saves the layout.

## Agreeing on the layout

Positions need no consensus, but "layout 5" must mean one thing. A compare-and-set at each replica can
split, and nothing would heal it. So the command runs single-decree Paxos among the replicas.

The first version trusted the voters' disks, which the rest of the store never does. It passed 24,000
seeds. The hole was found on paper: two replicas accept a layout, one loses its disk, and a second
operator, hearing that one and the third, gives the number another meaning. A directed test then failed
both before and after the voter's catch-up. Now votes are treated like positions: fetched from both
peers at every start, counted only with matching incarnations, and not at all from a replica that is
catching up. The exception is a replacement, which must work exactly when one replica is dead and
another is stuck catching up. It needs both survivors and trusts their disks, as it must for the
positions anyway.

Those 24,000 seeds said little about agreement. With "ignore a rival's proposal" planted, 1,000 seeds
found nothing: the window between a vote and its announcement is about 2 ms. The simulation now freezes
an operator when it sees a vote on a disk, and catches that bug within 50 seeds. The corrected code passed 30,000
seeds of that simulation: 45 million answers, 163,000 lost disks and 45,000 layout changes.
