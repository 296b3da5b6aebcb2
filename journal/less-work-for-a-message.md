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
