# Five replicas

## The problem

With three replicas, one dead and one restart stop a shard, and [no rule can mend that](bugs/K9.md): the one that restarts cannot know that
its disk is not old, and only the dead one could tell. A power cut from which one machine does not return is the same case. Five replicas
with a quorum of three have a failure to spare for it.

## Whom a replica copies

A search of 43 million states, for one write and one old disk, found three peers and a check of every pair of voters safe, and a stale read with
two peers or only some pairs. Two lost disks need more.

| Rule | Verdict |
|---|---|
| Any three peers | Two empty disks and the two replicas that missed a save copy each other, and lose it. Planted as `CopyEmptyPeers` |
| Three peers that serve | Safe with any number of lost disks, but nobody serves after a power cut |
| Three peers whose disks have served | Safe for two empty disks. But the empty one of an empty and an old disk may copy the old one, and both then lack the save |
| **Three that serve. Failing that, three whose disks have served, and every other peer that may add something** | An empty disk waits for all peers that are not empty too. Any other waits while they answer |

The last also saves two *old* disks, unless the third holder of a save is silent. [No rule can do better](#why-two-old-disks-are-a-limit).

A founding needs no flag in the layout: a replica that hears from every peer that it has never served notes on its disk that it may be copied.
A first idea was to let a replica serve once it has copied *all* peers, empty or not. It is simpler, and needs no `accept-loss`. But three
folders that were only not mounted would then answer "no saved position".

A salvaged disk counts as empty. For three replicas that was wrong: a test with one salvaged and one empty disk, which 0.4.0 came through whole,
stalled, and so did a seed. One of three is always copied together with the third, so there a salvaged disk may still be copied.

A review found two more ways in which an empty disk came to be copied. The seeds had found neither, and scripted tests now show both.

- In a shard that awaited `add-shard`, any empty disk noted that it might be copied, as there was nothing to lose yet. But two replicas that missed the move
  still taught that layout to two disks that were lost later, and the four answered "no saved position". The exception is gone. If such a shard loses most of its disks, `add-shard` seats it anew.
- `accept-loss` left its word on the empty disks and *then* refused, because too few replicas ran. When two others came back, the shard went on without
  the holder of the last saves. The word is now given only if it ends the outage.

Votes on a layout used to be taken back with the hello. An empty peer answers a hello too, so they now come with its log.

## Why two old disks are a limit

Five replicas must serve after a power cut from which one machine does not return. Take two histories that are the same up to some moment, at which D and E lose power.

- In the first, every other machine loses power too. All return but C.
- In the second, A, B and C acknowledge one more save before they and the edges lose power. All return but C, and A and B have their disks as they were at that moment.

A, B, D and E hold the same bytes and hear the same messages in both. They must answer in the first, so they answer in the second, without the save.
An empty or damaged disk is different only because it shows. So "two lost disks" can include one old copy, and no more.

| Way out | Its price |
|---|---|
| Wait for all five after a power cut | One machine that does not return stops the shard, which five replicas are there to prevent |
| Acknowledge after four | Two dead replicas stop the shard |
| Seven replicas, a quorum of four, copying five | Two more machines for each shard. Not built |
| A counter that cannot be rolled back with the disk | Hardware that a virtual machine's snapshot usually rolls back too |

## Growing

| Option | Verdict |
|---|---|
| One layout of five | Safe, if the new two copy all three. But for the minutes of that copy, one failure stops the shard for good |
| Three, four, five | Not built. The rule for catching up differs for four, and the copy is made twice |
| **Learners, then a joint quorum, then five** | The copy costs no vote. The joint layout needs two of the old three and three of the five, while the new two fetch the last writes |

The joint step exists because one old replica and the two new ones are a quorum of five that may lack the last write under three. Planted as `TrustNewcomers`.
On paper, an old member that caught up by the rule for three alone could miss that the joint layout had ended, so there it obeys both rules.

`grow` goes on while one of the old three is away, and that one still knows only the layout of three. Together with an empty disk and a copy from before the growth, and
cut off from the new two, it looks like a shard of three that has lost one disk. This was argued, not run. So a grown shard outlasts a second lost disk only once it has been whole, [or the configs name five](bugs/K2-grown-shard-serves-as-three.md).

## Checking the files

A restart follows the peers' logs and reads no table, so a replica served while 60 acknowledged places were unreadable on it. It now reads its whole
range after each start, with the scan that it already had. It serves meanwhile: a read of a bad block fails and is no vote, and waiting would lengthen every
power cut by the scan. `status`, `replace` and `grow` wait for it. The hourly comparison went from every peer to one, or five would have doubled it.

## The seeds

Only an *ambush* makes two lost disks matter: a bare quorum takes writes for a moment, then one of it crashes and the others lose their disks as the rest return.

One seed in 5,000 stalled. A refilled replica served a moment before its disk said so, lost power in that moment, and came back as a third empty disk.
It now serves only once that note is synced. One seed of the whole cluster met the same moment with a full disk.

## What it costs

I guessed that following four logs instead of two would cost each replica half as much again. With 90,000 viewers on four shared cores it cost nothing that
showed: 43–45% of a core in three runs, against 46–49% with three replicas. The runs did not alternate, and the ceiling was not measured. Filling a million positions on
those four cores took 13.8 s against 6.7 s.
