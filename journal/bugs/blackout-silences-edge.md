# A blackout of 250 ms now and then made a stream server give up a healthy edge

**State:** fixed
**Cost:** none

Found by `Network.ABlackoutBetweenNodesBreaksNoPromiseAndIsNoDeath`, which failed in CI. Its command then failed in 2 of 48 runs: viewers were interrupted, though none lost the rate.

**Cause.** Only the end that accepts a link resent after 60 ms. An edge dials, so its beats waited the kernel's 200 ms and then 400. With the 100 ms between beats and coarse timers, that can pass the server's 800 ms.

**Fix.** Both ends of a link between nodes resend after 60 ms. Players of `convoy load` keep the kernel's wait, as real ones do. Before Linux 6.15 the route's `rto_min` is still needed.

A first attempt to measure it ran twelve clusters on four cores. It showed failures before and after the latest fixes, but those were stalls of the machine.

**Test.** `NodeLink.BothEndsResendAsSoon` failed before the fix. The command then passed 120 times in 120.
