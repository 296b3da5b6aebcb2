# Less work for a message

All runs shared a virtual machine of 32 Xeon cores with builds and other clusters. Each had cores of its own, but not caches or memory.
Costs are microseconds of processor time for a viewer-second.

## The problem

A sixth of release night (11,400 playing, TLS, five edges, four cores) cost the edges 107, the players 88, the store 15 and the stream servers 9.
Half of an edge's time was `sendto`, at 6.7 µs a message, and half of that was the receiver's TCP and its acknowledgement, which loopback charges to the sender.
No function of ours had 2%. Nearly all of it waits for memory: a socket, a key and a stream are cold again by their next message.

## The loop

Seven switches were drawn anew every 2 s for 142 s, on three edges (`experiments/loop_switches`). Effects are relative to the stream servers' time, which takes out the machine's changing speed.

| Switch | Edges, ±0.6% | |
|---|---|---|
| **A busy loop's sockets are not in Asio's `epoll` set** | −2.9% | Adopted |
| **Connections that await a write are listed by plain pointers** | −1.0% | Adopted. A reference count was one more cold line |
| A write after every eight connections, not at the turn's end | −0.7% | Within the noise |
| No repeated prefetches | +0.2% | |
| An edge's turns of 8 ms, not 4 | 0.0% | We had expected −4% |
| A replica's turns of 16 ms, not 4 | The store: −0.6% ±3.7 | |

While one `epoll` set lies in another, each packet takes the locks of both. The switch acted on edges and players together, and the edge pays for the players' sets over loopback.
So most of that gain is for runs on one machine. Real viewers' saves gain a little.

A second run drew six switches for 158 s, on two edges with 8,300 playing.

| Switch | Edges, ±0.9% | |
|---|---|---|
| **Prefetches go to the second level of the cache** | −3.1% | Adopted. The first level takes few requests at once, and 32 streams' state overflows it |
| An edge's turns of 8 ms | −0.9% | |
| A replica's turns of 16 ms | +2.0%. The store: −9.7% ±4.6 | |
| A write after every eight connections | −0.6% | |
| All small messages take memory of one size | −0.4% | |
| Messages are built in a pool, the last freed first | +0.7% | Building them is 7% of the profile, and we had expected half of that |

**Turns stay at 4 ms.** An earlier trial gave 8 ms a gain of 4% on edges half as full, and on idle cores, which are dearer to wake.
Here it gains under 1%. The replicas' two runs together give about 4% of the store, or 0.5 µs, for up to 12 ms more in each start that reads a place.

## Fewer and fuller edges

`convoy bench` gave a crowded edge 3,000 viewers. With small frames it now gives 5,000, so a night has 20 edges for 31, and `national` 62 for 101.
The same slice ran on five edges and then on three, once each, while the machine was so busy that both broke promises in their hastened arrivals.

| | Edges | Store | Stream servers | Players | Wake-ups of the cluster a second | Streams a viewer |
|---|---|---|---|---|---|---|
| Five | 125.9 | 16.8 | 10.7 | 105.0 | 5,606 | 77.2% |
| Three | 121.5 | 15.7 | 9.5 | 100.1 | 4,115 | 76.3% |

The cluster took 4% less, but so did the players, so one pair cannot tell that from noise. The counts are sure.
Two edges that were that full refused 10,620 requests, probably as each keeps room for the other's viewers. So the fuller sizing always adds one.
More than 5,000 would pass 14,000 connections to one address with standbys and victims, and the 15,000 that an edge allows itself of 20,000 files.

An edge with a `capacity` now has at most one socket thread for each 1,000 viewers. We did not time that.
We considered letting the deciding thread serve the first viewers itself, and starting threads as it fills. But admission prices a viewer by the busiest thread, so it would have judged a young edge to be a third of its size.

## Stream servers

6.7% of their profile was one load of a frame's head, just after its bytes had been stored singly. Copying them singly too left 3.0%, about 0.3 µs.
Holding runs in place of single frames at the edge was not built: all that touches a frame's slice is under 2% of an edge.

## Video: the cipher waited for memory

With stored video the edge spent 27 in decrypting, 21 in copying and 20 in encrypting. From the cache, the cipher would take 6 and 12.
An edge holds each frame for over half a second, so it decrypts into cold memory and encrypts out of it. The cipher and the memory took turns.

| A probe, for a second of video (`experiments/cipher_and_memory`) | Decrypting | Encrypting |
|---|---|---|
| In the cache | 12.2 | 12.4 |
| As it was: one call, after a copy when encrypting | 34.6 | 36.6 |
| Prefetch the record, then one call | 29.8 | 33.4 |
| One call, then stores that pass the cache | 24.4 | |
| **Steps of 1,536 bytes, each prefetching 3 KB ahead** | **22.5** | **26.4** |
| Steps of 768, and of 3,072 | 23.4, 24.3 | 27.6, 30.7 |

22.5 is 8 GB/s, which is probably what one core of this machine can move. Earlier trials had fetched a whole message at once, which only moves the wait.
Two clusters then ran side by side on three cores each, with 3,000 viewers: the edge went from 194.5 to 176.2, the stream servers from 89.1 to 87.7, and the players from 157 to 158.

One round of `benchmarks/video/run.py` then ran in turn, on four cores in place of its six, beside a test suite. No run had a refusal or violation.

| | Edge | Stream servers | Both | Of nginx with a cache, 396 | First frame at the median and p99.9, ms |
|---|---|---|---|---|---|
| `56bba868` | 187 | 88 | 275 | 0.69 | 25, 108 |
| With all of the above, fewer beats, and players' turns of 4 ms | 167 | 87 | 254 | **0.64** | 31, 155 |

**The aim of 0.4 is missed.** nginx is cheaper on this machine than on the EPYC, where the unchanged code had 0.5. We did not trace the later first frames, which the pair above does not show.

## Sealed media: not built

A stream server's 88 are now: copying from the page cache and finding its pages 30, the cipher 13, the checksum 4, and the socket's fresh pages and copy 10.
`sendfile` would save about 45 of those, and the edge's `recv` would then fetch cold pages, for about 10 more. That leaves 35, or an eighth of the whole, as an estimate. In the way stand:

- A second stored format beside every release's, also in buckets and their caches, and for downloads and HLS, which edges read themselves.
- A key that outlives any cluster secret, and that backups must carry.
- Damage would be found by the edge and no longer by the server, so starving, and the choice of another server, need new messages.
- `sendfile` has no flag that refuses to wait for a disk.
