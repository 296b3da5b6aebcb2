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

The last also saves two *old* disks, unless the third holder of a save is silent. That case cannot be told from a power cut with one machine gone, so it is a stated limit.

A founding needs no flag in the layout: a replica that hears from every peer that it has never served notes on its disk that it may be copied.
A first idea was to let a replica serve once it has copied *all* peers, empty or not. It is simpler, and needs no `accept-loss`. But three
folders that were only not mounted would then answer "no saved position".

A salvaged disk counts as empty. For three replicas that was wrong: a test with one salvaged and one empty disk, which 0.4.0 came through whole,
stalled, and so did a seed. One of three is always copied together with the third, so there a salvaged disk may still be copied.

Votes on a layout used to be taken back with the hello. An empty peer answers a hello too, so they now come with its log.

## Growing

| Option | Verdict |
|---|---|
| One layout of five | Safe, if the new two copy all three. But for the minutes of that copy, one failure stops the shard for good |
| Three, four, five | Not built. The rule for catching up differs for four, and the copy is made twice |
| **Learners, then a joint quorum, then five** | The copy costs no vote. The joint layout needs two of the old three and three of the five, while the new two fetch the last writes |

The joint step exists because one old replica and the two new ones are a quorum of five that may lack the last write under three. Planted as `TrustNewcomers`.
On paper, an old member that caught up by the rule for three alone could miss that the joint layout had ended, so there it obeys both rules.

## Checking the files

A restart follows the peers' logs and reads no table, so a replica served while 60 acknowledged places were unreadable on it. It now reads its whole
range after each start, with the scan that it already had. It serves meanwhile: a read of a bad block fails and is no vote, and waiting would lengthen every
power cut by the scan. `status`, `replace` and `grow` wait for it. The hourly comparison went from every peer to one, or five would have doubled it.

## The seeds

Only an *ambush* makes two lost disks matter: a bare quorum takes writes for a moment, then one of it crashes and the others lose their disks as the rest return.

One seed in 5,000 stalled. A refilled replica served a moment before its disk said so, lost power in that moment, and came back as a third empty disk.
It now serves only once that note is synced.

## What it costs

I guessed that following four logs instead of two would cost each replica half as much again. With 90,000 viewers on four shared cores it cost nothing that
showed: 43–45% of a core in three runs, against 46–49% with three replicas. The runs did not alternate, and the ceiling was not measured. Filling a million positions on
those four cores took 13.8 s against 6.7 s.
