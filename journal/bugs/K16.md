# K16: a link whose rate nobody stated fills, and playing viewers lose the rate

**State:** open

**Cost:** none

Found by the overload benchmark. It shows in a rush, and again when the ceiling is tested.

**Cause.** A link shows its rate only by filling, and the backlog must have grown twice before a node believes it.

**Fix.** None. [The fix for false alarms](longer-route-closes-edge.md#what-it-cost) made this worse, most of all on stream servers. Closing the guard at the first delay would help, but would refuse newcomers after a change of route.

**Test.** `KnownBug.ARushOnAnUnstatedLinkCostsEarlierViewersTheRate` is expected to fail. The simulated link loses nothing, so it needs a far steeper rush than a real one.
