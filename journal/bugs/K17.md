# K17: a link or a core that halves costs everyone on it the rate

**State:** open

**Cost:** none

Found by the overload benchmark. It takes seconds to settle, and a lone edge keeps as few as a third of its viewers.

**Cause.** A node waits 1 to 2.25 s before it sheds, so that a hiccup costs nobody their place. The frames are late meanwhile.

**Fix.** None. We tried the quickest verdict that evidence allows: shedding as soon as the link queues and the node is 25 ms behind. `lone-edge-link-halved --tls --mbit-s 100`, one run each:

| | Rate violations of the earliest quarter, and of the rest | Let go | Settled in |
|---|---|---|---|
| As it is | 65, 138 | 23 | 4.3 s |
| Shedding at once | 25, 99 | 25 | 1.8 s |

So the promise still broke, and every hiccup would let viewers go. A halved link that was three quarters full overflows a queue of 100 ms in 0.2 s, before a second rise can be seen.
Withholding frames from the newest could start no sooner. The core was not tried.

**Test.** `KnownBug.AHalvedLinkOrCoreCostsThoseWhoStayTheRate` is expected to fail. [Other tests](capacity-that-vanishes.md) show that it costs only time, and heals.
