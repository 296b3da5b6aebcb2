# Advice on company, and messages for the streams that it saves

Figures are simulated on release night with seed 1, on which the rules were tuned, unless a real run is named. [The manual](../docs/merging.md) has other seeds.
*Early* is 0–420 s, the rush is 300–900 s, and settled is 900–3,300 s. Messages are per playing viewer-second.

## The problem

A shortened night cost the edges 68% of 0.4.0's time, and over half of that was `sendto`. Only fewer messages could give much, and they cost streams.
But a settled night already needed 39.2%, where 39.0% was wanted. So streams had to be won first.

**The simulator also flattered.** A real edge called a stream shared if anybody was waiting for it, even a paused viewer half an hour ahead. Its lone viewer then never halted.
With that rule the simulated rush needs 54.4% and not 53.6%, which is nearer the real night's 55.2%.

## Who should halt

A viewer who halts falls back, and can meet only the stream behind. One who keeps receiving holds a place, to which those ahead can fall back. Only the edge knows which is nearer.

| Rule | Rush | Settled |
|---|---|---|
| Lone viewers halt, and others stay | 53.56% | 39.16% |
| A lone viewer stays for any waiter, as real edges had it | 54.39% | 39.31% |
| Only for a waiter within 100 s | 53.51% | 38.90% |
| For a stream within 60 s ahead, if none is within 100 s of their buffer's reach behind | 53.47% | 38.54% |
| That, and up to three leave for the stream behind if all of them could wait for it | 53.20% | 37.97% |
| That, but each goes by their own buffer alone | 53.07% | 37.89% |
| **That, and a lone viewer stays if the stream ahead is the nearer** | 53.11% | 37.74% |
| The same for up to two viewers, and up to five | 53.13%, 53.27% | 37.80%, 37.91% |

We expected to need the companions' buffers, which an edge could guess from their saves. Ignoring them was better. So the edge states one wait, and the player compares its own buffer after the action.
The product looks 90 s ahead, where the last rows looked 120 s for a lone stream and 40 s for a shared one. Busy lectures and `rough` gain nothing.

`experiments/lone_company` sets the `shared` flag instead, which would also steer 0.4.0's players. But the flag would lie to the page and to the rules of booking, and it cannot name a wait.

**Parking** stops a whole stream whose viewers can all wait for the one behind. An earlier probe took a settled night from 39.0% to 35.5% over three seeds, with a rule for lone viewers like ours.
We did not repeat it. It stops a socket whose viewer did nothing, against the rate promise, so it is out. Advice gets two fifths of that gain within the promise.

## Spending it

Each row is one change to [the earlier rule](long-messages.md), with advice.

| Change | Early messages | Rush: messages | Streams | New lecture |
|---|---|---|---|---|
| None | 6.38 | 4.98 | 53.11% | 5.61% |
| No caution near the promised fraction | 5.10 | 4.85 | 53.22% | 5.63% |
| None while the audience grows | 5.14 | 4.88 | 53.22% | 5.65% |
| Nine frames for a chaser from 0.5 s behind | 5.82 | 4.87 | 53.15% | 5.69% |
| Up to five frames when slow | 6.22 | 4.69 | 53.33% | 5.63% |
| Up to nine when slow | 6.00 | 4.27 | 53.85% | 5.67% |
| A lead by the root of the room | 6.44 | 4.85 | 53.09% | 5.65% |
| A lead by the gap being closed alone | 7.68 | 5.90 | 52.89% | 5.54% |
| Messages that divide a window's 262 frames, so that chasers lose no speed | 6.27 | 4.91 | 52.74% | 5.50% |
| Nine frames always | 3.09 | 3.24 | 55.54% | 7.59% |
| **Less caution in growth, nine frames for most chasers, and up to five by the root of the room** | 4.60 | 4.33 | 53.29% | 5.84% |

The last row settles at 37.84%, and the product, which keeps the shortest chases in single frames, has 4.65 early messages.
What stopped us was the fifth promise, and not the night. With no caution `brief` reaches 16.6 of its 17, and the rules with about four early messages went over 17.
Dividing 262 was only modelled. It leaves a stream's brake no slack, so a message that was split once would stay split.

**It costs a busy lecture streams**: 4.40% for `steady-study`, where 0.4.0 had 3.97%. `rough` went from 56.3% to 56.9%.

## Real edges

One lecture in sixteen, with 5,700 viewers who came in 100 s, TLS and two edges. The builds of a pair ran side by side on a very busy machine, where other jobs may have shared their cores.

| Pair | Edges' processor seconds |
|---|---|
| Before, and with all of this entry | 110, 89 |
| Turns of 2 ms, and of 4 ms. Not adopted, as the median first frame went from 11 to 17 ms | 66, 64 |

Of 100 messages to viewers, 94 were frames, 2.5 answers to saves, 2 beats to those who wait, and the rest admissions, passes, routes, sources and advice.
These changes were not timed apart. The shares are those of a full-size night's profile before them.

| Change | Was |
|---|---|
| On an edge with 200 viewers, routine answers and passes share the next frames' write | 3% of the writes |
| A quiet player's round trip is read every 5 s | `getsockopt` had 3.1%, half of it for this |
| Viewers are found and walked through a hash table, and the planner hears only of changed needs | About 3% |
| The connections of 64 due viewers are fetched from memory together | About 5%, and most of it is still there |

What is left: a fast stream's brake splits its growing batches, which adds 13 to 15% to the planned messages. Earning the lead by running slower would cost about 6 s of each chase.
And when the machine stalls twice in 40 s, every path looks rough and gets four frames a message. In one overloaded run that was 92% of the messages.

## A nearly full edge

`brief` with 2,500 viewers on a link that is 87% booked, as a share of the promised streams, in the simulated cluster.

| Which streams go in full batches | Share |
|---|---|
| Any, at random | 102.2% |
| That, counting the bytes that nine-frame messages spare | 99.7% |
| The largest audiences first | 98.2% |
| **Both** | 97.5% |

An audience in three renditions still needs 8.7 √P streams, where 8 are promised. Advice took it from 8.8 to 8.55, and longer messages gave most of that back.

## Players that do not report

Their chasers run only 2.1% fast, so long messages cost them more. Thirty such viewers start within 4 s of video and about 8 s of time. Over 30 draws, they were all on one stream after:

| Build | Mean | Longest |
|---|---|---|
| 0.4.0 | 221 s | 261 s |
| With [long messages](long-messages.md) | 251 s | 315 s |
| With this entry's batching, and at most 130 ms of lead on their slow streams | 323 s | 403 s |
| **At most 90 ms** | 296 s | 351 s |

A test allows 400 s. One draw failed it, and we first took that for chance and drew again. It now has ten draws. We have not traced the rest of the loss. Both of Convoy's players report.
