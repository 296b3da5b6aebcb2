# After an outage the player stayed cut off, or failed over slowly

**State:** fixed

**Cost:** after six failed handshakes in a row, the next connection takes an HTTP exchange and a round trip longer

Found by an independent tester (a model). This covers `slow-failover-after-outage` too. Behind a proxy, no dial opened for 75 s
after a 45 s outage. With no proxy, the next failure of an edge held the picture for up to 13 s.

**Cause.** Chromium delays each WebSocket by up to 5 s once many have failed or been cancelled. The player dialled all through an
outage, and then cancelled each dial before it had begun.

**Fix.** After six failures in a row on the page, `Dialler` dials only an edge that has just answered over HTTP, which the browser
does not count. That handshake is left to finish, and the next dial takes it up. So the player also connects when another script
has caused the delay.

**Tests.** The simulated page now has Chromium's delay, and shakes hands with one host in turn. In `web/test/connections.test.ts`,
the proxy's test with dead edges, both failover tests and the one with another script's failures failed before the fix. The
proxy's test with frozen edges did not. In Chromium, three kills after a 110 s outage held the picture for about 0.2 s each. Both
scripts and their controls exit 0.

The first version of the proxy's test passed on the old player. The dead edge must also have left the route, which puts it last.
