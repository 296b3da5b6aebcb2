# Nine frames a message, paid for by running 1% fast

Figures are simulated on release night with one seed, on which the rules were also tuned, unless a real run is named. Messages are per receiving viewer-second.
The rush is 300–900 s, and settled is 900–3,300 s. Most rows come from throwaway builds with switches.

## The problem

A message costs an edge about 12 µs in the kernel, whatever it holds, and the rush had 8.6 a second. At nominal rate the budget has room for only six frames in one.

A stream that runs 1% fast gains 100 ms in each window, which pays for a lead of 320 ms with the covered delay intact. And 29 messages of nine frames fit into a window's 262, so a chaser
loses 0.4% of speed by them, where five cost it 0.8%. Ten would come too near the 400 ms after which a player expects a beat.

**Only light video gets nine frames**, up to about 350 kbit/s. We feared the burst on slow links for the rest, and did not measure it. Video of 1.5 Mbit/s keeps five at most.

## Options

*Room* is the distance between a stream's neighbours. `brief` has 20,000 viewers and no buffer, and is given as streams / √viewers, of which 17 are promised.

| Rule | Rush: cluster | New lecture | Messages | `brief` |
|---|---|---|---|---|
| Before | 52.93% | 5.41% | 8.6 | 15.5 |
| Nine frames for chasers and unsteered streams, and six for those that wait at nominal | 52.95% | 5.57% | 6.2 | 16.3 |
| That, and up to six for slow streams | 54.05% | 5.83% | 4.0 | 17.2 |
| Those slow streams, with no message over six frames | 54.62% | 5.94% | 4.9 | 17.4 |
| As two rows up, with unsteered streams at full speed | 53.97% | 5.83% | 3.7 | 17.2 |
| A lead of room × √viewers | 53.92% | 5.61% | 3.9 | 16.3 |
| **That, less where the median gap × viewers a stream is under 30 s, and four frames at most when slow** | 53.52% | 5.57% | 4.4 | Not run |
| That, and at least three frames where few share a stream | 53.57% | 5.59% | 4.3 | Not run |
| Less where streams last as long as a gap takes to close (`experiments/lone_company`) | 53.63% | 5.86% | 4.2 | Not run |

Full speed for unsteered streams is no gain, as the servers send 2% more frames. The rule by room alone passed the 16 that a test allows `brief` with 2,000 viewers. The chosen one has 15.9 there in its worst minute.

**It costs streams.** Its nearest variants needed 39.2 to 39.4% on a settled night, where there were 39.0%, and 3.2 to 3.3% on the new lecture, where there were 3.0%.
`study` with 1,000 playing needs about 5% more. In the night's first 300 s, when all streams are young, messages fall only from 10.7 to 6.7.

## What failed

- **Nine frames on rough paths, or behind a brake that lags.** The brake's delay and the path's add up, and a class with a covered delay in every window was 5.6% slow.
- **Multicast** took a listener off its channel in time for a lead of 200 ms, so a window got 263 frames. It now reckons with the longest lead.
- **Counting a missing neighbour as far away** gave the new lecture's newcomers long messages, whose debt cost it 8% more streams.
- The known slow window after a successor's burst went from 5.2% to 7.1%, probably by the longer messages. We did not trace it.

## Real edges

One lecture in sixteen, with 4,125 playing, TLS and four cores of a busy machine, once each. The audience was a minute old.

| | µs for a playing viewer-second | Segments to a viewer |
|---|---|---|
| 0.4.0, which refused 833 requests | 235 | Not counted |
| The chosen rule, with other changes to saves and the data path | 198 | 8.5 |

Half was the kernel's `sendto`, and a sixth was our write path, where the profile suggests cache misses. Real edges send more than the simulated rush for three reasons.
Young audiences are dense: for that trace the simulator gives 7.8, and 11.9 with the old rule. In one run nearly every stream became *rough* at once, probably by stalls of the machine,
and messages rose by half or more. And a fast stream whose batch grows has its messages split by its own brake, which made 4 to 9% of them.
Reading a quiet player's round trip every 5 s, and not every second, took `getsockopt` from 2.3 calls to 1.5.

## Rules for buffers

None is in the product. The first row is a variant of the chosen rule.

| Rule | Settled | Rush |
|---|---|---|
| As it is | 39.22% | 53.66% |
| A lone viewer keeps receiving if a stream is within 60 s ahead | 38.68% | 53.84% |
| Only if also none is within 100 s behind (`experiments/lone_company`) | 38.59% | 53.57% |
| At their own action, one of two leaves for the stream behind, if both could wait for it | 38.81% | 53.44% |
| The last two, for up to three viewers | 38.04% | 53.30% |

The second raised `rough` by 0.4 points. The last two saw the buffer after the action, which an edge cannot. Joining shelved clips saved 0.2 points, and 0.7 on `rough`.

**Parking** closes a stream whose viewers can all wait in their buffers for the one behind. An earlier probe, which we did not repeat, took a settled night from 39.0% to 35.5% over three seeds,
together with the second rule. It stops a socket whose viewer did nothing, against the rate promise, so it is out.
