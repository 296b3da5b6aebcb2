# Recovering together, against plain reconnecting

All figures are simulated, in virtual time, at commit `896afd2`: `build/plain_reconnect SEED`, seeds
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
| | | plain, default planner | 2,248–2,373 | 1,200 (all) | 0.32 | over 26 | 1,039–1,154 |
| | | plain, `snapshot` | 1,969–2,086 | 1,200 (all) | 0.45 | over 26 | 1,349–1,459 |
| | freeze | gathered | 325–403 | 1,020–1,080 | 0.81 | 0.91 | 0 |
| | | plain, default planner | 3,225–3,303 | 1,048–1,168 | 0.81 | 0.93 | 0 |
| | | plain, `snapshot` | 3,256–3,319 | 1,200 (all) | 0.85–0.97 | 1.29–1.64 | 0 |
| 6,000 | kill | gathered | 325 | 1,020 | 0.21 | 0.21 | 0 |
| | | plain, default planner | 3,225 | 1,313–1,355 | 0.21 | 0.21 | 0 |
| | | plain, `snapshot` | 3,225 | 2,141–2,163 | 0.21 | 0.21 | 0 |
| | freeze | gathered | 325–403 | 1,020–1,085 | 0.81 | 0.91 | 0 |
| | | plain, default planner | 3,225–3,303 | 1,039–1,237 | 0.81 | 0.91 | 0 |
| | | plain, `snapshot` | 3,243–3,298 | 1,437–1,633 | 0.80–0.82 | 0.91 | 0 |

"Over 26" means that some had no frame until the other viewers left, 26 s after the failure. The peak
is sampled every 10 ms, so it misses streams that live for less.

## What it shows

Gathering opens a tenth of the streams. After a kill it never has more running than before. With
little room, plain reconnecting leaves about a third of the victims out for more than 3 s, and 65 to
96 of the violations fall on the lone viewers, who lose the race for slots.

**Our guess was wrong** that plain reconnecting would always need 3,000 streams at once. Companions
ask for the same frame, so the planner merges them within milliseconds, and with room to spare the
only cost is the churn. Our reading of the bad case is that it feeds itself: whoever is refused comes
back a second behind their companions, and then holds a slot until a chase closes that gap.

After a freeze, the worst peak is 65 streams above the 325 that the victims had, which is exactly 1.2
times. It came with 78 extra opens in one seed of three. We did not find out why.

## What the failures themselves taught

[The simulation's entry](simulation.md) lists the faults in the recovery that random seeds found.
