# Behind a proxy, a distant player cancelled its own dials

**State:** fixed

**Cost:** behind a proxy, a distant start whose first edge is frozen waits longer for the second

Found by an independent tester (a model). This covers `distant-start-cancels-its-dials` too. At a round trip of 120 to 150 ms, a
start took 1 s, and a seek during a failover never connected.

**Cause.** A dial that holds up its rival was cancelled by an estimate from one HTTP exchange, a third of a real handshake. Those
behind it had less time still.

**Fix.** Each dial has a turn of its own: one and a half times the page's quickest handshake, and longer after each failure. Until
one has been timed, three exchanges stand in for it.

**Tests.** The two tests of a distant page in `web/test/connections.test.ts` failed before the fix. Both scripts and their
controls exit 0.

Both tests passed on the old player at first: the simulated edge spoke before its slow handshake had ended.
