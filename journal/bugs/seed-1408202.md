# A seek is late when its edge dies while another is frozen

**State:** fixed
**Cost:** a crowded edge takes a few more seeks

Seed 1408202 found it at 338fd5d5, in rough weather, with four edges, TLS and a round trip of about 85 ms.

`edge0` froze at 13.715 s. The viewer sought at 14.902 s, and their edge, `edge3`, died 3 ms later. The player saw the close after 44 ms.
`edge2` sent the right frame after 510 ms.

**Cause.** The seed's faults were rebuilt, with 30 viewers who seek just before their edge dies. Seeks took up to 535 ms, for two reasons.

- A request fixed its order of edges when it began. After the frozen owner, it dialled the viewer's own edge again, though it had seen that close. That cost a round trip.
- The third edge was crowded, and declined the seek once. That cost another.

**Fix.** In both players, an edge that fails during a request goes last. An edge declines no seek that has 100 ms or less left. The same seeks now take up to 428 ms.

**Tests.** `Coincidences.ASeekIsOnTimeThoughItsEdgeDiesWhileAnotherIsFrozen`, and "an edge that dies while a seek waits for a frozen one is not dialled again first" in `tests/scenarios/failures.txt`.
