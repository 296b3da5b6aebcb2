# When a link slowed sharply, the player stayed at 720p

**State:** partly fixed
**Cost:** two edges that fall silent within 10 s shrink the picture for at least 10 s

An independent tester (a model) limited a link to 350 kbit/s for 40 s. The player mostly stayed at 720p, and lost 19 to 29 s.

**Causes.** The request for a smaller picture is answered behind all the larger frames that are queued, which took up to 10 s. It was given up after 4 s, and its late admission then stopped the stream, which went on in the old size.
And a key frame took so long that the edge seemed silent. Each recovery asked for the same size again, and began a run whose first key frame measures nothing.

**Fix.** If the screen stands 700 ms after that request, the player asks for the screen's own frame in the smallest size, which another edge may answer. So it does when the edge to which it has recovered falls silent too.
After a possible failure it first waits for its place to be acknowledged.

These are single runs in Chromium, with a relay that shares a rate among connections, 15 s into a lecture of 1,333 kbit/s, on a busy machine.

| Seconds lost of 40 | Before | After |
|---|---|---|
| 350 kbit/s | 11.6 | 8.7 |
| 600 kbit/s | 16.8 | 3.8 |

A first relay went on delivering what a closed connection had queued, which an edge drops. There the old player lost 34.6 s.

**Left.** A stalled screen's acknowledgement waits in the same queue, which is most of the 8.7 s. And a lone viewer still stands through a cut of 10 s in the first minutes, as the rate promise lets no stream run ahead.

**Test.** "one that falls to 350 kbit/s does not wait behind the larger frames" in `web/test/renditions.test.ts`, and the same at 500.
