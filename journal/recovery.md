# Recovering together, against plain reconnecting

All figures are simulated, in virtual time, at commit `9058f67`: `build/plain_reconnect SEED`, seeds
1 to 3. Code takes no time there, so handshakes and the work of opening streams are free. That
flatters plain reconnecting.

## The problem

When an edge dies, 3,000 viewers who shared 100 streams come back at once. If each asks for a stream
of their own, they ask for 2,900 more than the cluster was sending.

## Options

- **Gathered** (the product). Victims name their old stream. The successor waits until none has come
  for 200 ms, saves their places, and opens one stream for them.
- **Plain.** The same code, but each victim names a stream that nobody else does. They keep the
  recovery reserve, the 200 ms wait, and later merging, by the default planner or by `snapshot`.

The cluster has 4 edges and 20 stream servers, and sends 1,020 streams: 100 of very uneven size to the
3,000, and 920 to lone viewers, 225 of whom are on the dead edge too. So its viewers had 325 streams.
No player has a buffer. Ranges are over the three seeds, and seconds run from the failure.

| Slots | Failure | Recovery | Streams opened | Peak streams | Median s | Worst s | Violations |
|---|---|---|---|---|---|---|---|
| 1,200 (85% used) | kill | gathered | 325 | 1,020 | 0.21 | 0.21 | 0 |
| | | plain, default planner | 2,166–2,554 | 1,200 (all) | 0.32–0.33 | over 26 | 873–1,256 |
| | | plain, `snapshot` | 2,012–2,149 | 1,200 (all) | 0.45 | over 26 | 1,291–1,433 |
| | freeze | gathered | 325 | 1,020 | 0.81–0.82 | 0.90–0.91 | 0 |
| | | plain, default planner | 3,225 | 1,084–1,164 | 0.81–0.82 | 0.90–0.94 | 0 |
| | | plain, `snapshot` | 3,225–3,232 | 1,199–1,200 | 0.85–0.93 | 1.41–4.81 | 0–6 |
| 6,000 | kill | gathered | 325 | 1,020 | 0.21 | 0.21 | 0 |
| | | plain, default planner | 3,225 | 1,317–1,365 | 0.21 | 0.21 | 0 |
| | | plain, `snapshot` | 3,225 | 2,121–2,174 | 0.21 | 0.21 | 0 |
| | freeze | gathered | 325 | 1,020 | 0.81–0.82 | 0.90–0.91 | 0 |
| | | plain, default planner | 3,225 | 1,083–1,293 | 0.81–0.82 | 0.90–0.91 | 0 |
| | | plain, `snapshot` | 3,225 | 1,522–1,606 | 0.80–0.82 | 0.90–0.91 | 0 |

"Over 26" means that some had no frame until the other viewers left, 26 s after the failure. The peak
is sampled every 10 ms, so it misses streams that live for less.

## What it shows

Gathering opens a tenth of the streams. It never has more running than before. With
little room, plain reconnecting breaks 818 to 1,351 promises to the 3,000 victims, and 55 to
99 more to the lone viewers, who lose the race for slots.

**Our guess was wrong** that plain reconnecting would always need 3,000 streams at once. Companions
ask for the same frame, so the planner merges them within milliseconds, and with room to spare the
only cost is the churn. Our reading of the bad case is that it feeds itself: whoever is refused comes
back a second behind their companions, and then holds a slot until a chase closes that gap.

## The stampede that gathering had in it

At `896afd2`, one freeze of three opened 78 streams too many, and we did not find out why. The audit later
met what may be the same fault, at full size. There was one meeting place for each old stream, at the frame
of the first to come. If that one lagged by about 2 s, nobody else was near enough to join, and 3,000
companions each got a stream of their own, 170 at a time. If the laggard was just within reach, 2,200 waited
1.8 s for the stream to come from that frame instead.

Meeting places are now found by frame as well as by old stream, and reach 400 ms. The extra opens are gone
from all three seeds. The audit's judge had passed the stampede too, as each stream lasted one message and
so overlapped no other.

## What the failures themselves taught

[The simulation's entry](simulation.md) lists the faults in the recovery that random seeds found.
