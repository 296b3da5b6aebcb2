# A start is late while the first six edges of its route are frozen

**State:** open
**Cost:** none

The simulation shows it. Behind a proxy two frozen edges are enough, and a recovery is late past three.

**Cause.** A frozen edge says nothing, so the player can only wait for it and then dial the next. The first gets about 150 ms, the next few a quarter of that, and fallbacks 110 ms. Behind a proxy a browser makes one handshake at a time, and each gets 235 ms.

**Why it stays.** For any list and any wait between dials, enough frozen edges use up the 500 ms. Only dialling them all at once has no such limit, and a busy edge is as silent as a frozen one. Every start that met one would then cost twelve handshakes, when edges can least afford them.
Behind a proxy the browser forbids even that. It lasts until the director drops those edges from the routes.

**Test.** `KnownBug.AStartIsLateWhileTheFirstSixEdgesOfItsRouteAreFrozen`, which also checks that the lecture plays within 3 s and nothing else breaks.
