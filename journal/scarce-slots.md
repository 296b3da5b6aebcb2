# Who gets a slot when there are too few

All figures are simulated unless they name the audit.

## A buffer hides demand

A lone viewer who rewinds gives up their stream and plays from memory. That saves streams, but it
frees a slot that the same viewer will need again, with no action of theirs that could be refused.

We found this by judging every promise in random seeds that are short of slots; until then those
seeds were judged only for wrong answers. 6 of 200 had a screen that stalled. A scenario then made it
plain: 160 lone viewers on 200 slots all rewind 20 s while 240 newcomers keep trying. The newcomers
took the freed slots, and screens stood still until the run ended, 20 s later.

| Option | That scenario | Refusals on 600 slots | Slots used of 400 |
|---|---|---|---|
| Rely on the recovery reserve | Stalls | 356–567 | 359 |
| Count promised slots up to the whole capacity | Stalls | Not run | Not run |
| Count them as if they were in use | Not run | 2,305–5,589 | 334–338 |
| **Count them, and let them lean on half of the reserve** | No stall | 356–613 | 355–357 |

The last two columns are from `build/promised_slots SEED SLOTS`, seeds 1 to 3: a hundredth of release
night for 1,200 s, which wants about 505 slots. No run had a violation, so ordinary traffic never
showed the fault. Commit `c6bd712` has the rules behind environment switches.

We guessed that promises would come to 10–15% of the slots in use. They were 6%, which is why half of
the reserve carries them almost free. We also guessed that counting them up to the whole capacity would
be exact. It is not: a promise reaches the server up to 150 ms after the slot was freed, and newcomers
slip in between.

Giving every waiting viewer a stream as soon as slots run short was rejected on paper. After a mass
rewind the cluster looks empty, and by the time it looks full there is no room for them.

### What is left

A resume or a change of speed that the buffer absorbs adds demand that nobody admitted. With a server
of 10 slots, whose reserve is one, 6 of 200 seeds still stalled for that reason. We had written the
overload seeds with such a server. They now use 100 slots, most of them held by lone viewers.

To be exact, the player would have to wait for the cluster before it shows video that it already has,
and would refuse a resume to someone with minutes in hand. We chose not to.

## A class that waits together

Classmates who change speed with video in hand all wait at nearly the same frame, and each used to open
a stream at their own deadline. 300 of them filled two servers of 10 slots, and four screens stalled. The edge now
opens one stream from the rearmost companion's frame, up to 2 s early, and seats the others on it.

## A class that starts together

The audit started 5,000 viewers at frame 0 with 15 slots free. After 30 s, 4,053 were still being
refused. No stream ever passes frame 0, so each slot that a merge freed went to one viewer; the streams
then stood ever further apart, and took ever longer to merge.

2,000 viewers in 3 s, on 16 slots (`AClassThatStartsTogetherFitsIntoAFewSlots`):

| Rule for a frame that several want | Playing after 20 s |
|---|---|
| Refuse at once | 162 |
| Queue together for a slot, up to 100 ms | 1,323 |
| **Also start the stream 250 ms late, and admit all who ask meanwhile** | 2,000, all within 4 s |

We expected the queue to be enough. It gathers only while no slot is free, and the gaps between
streams soon outgrow it. It cannot be longer, since a player that has no answer after 150 ms asks a
second edge. A late start has no such limit, because those who join it are answered at once.

The rule applies only for 10 s after the edge has run out of slots, so nobody waits to save a stream
while there is room. Sending the refused back at one agreed moment would serve a longer rush too. We
did not build it: it is a stampede of handshakes by design.

## What it costs in a real cluster

`convoy bench` on 32 cores, 0.1.0 and this code in turns, three runs each. The trace is `steady-study` at half
scale with seed 918356, on 70% of the slots that it wants (`--from 30 --to 90 --edges 8 --slots 1060`).

| | 0.1.0 | Now |
|---|---|---|
| Streams per playing viewer | 0.246–0.248 | 0.243–0.253 |
| Refusals | 124,124–124,884 | 123,132–125,909 |
| First frame, median | 66–70 ms | 70–81 ms |
| First frame, slowest | 305–340 ms | 306–308 ms |

Neither broke a promise. On a release night of 14,875 viewers with room to spare and three faults, streams,
recovery and processor time were the same within noise.
