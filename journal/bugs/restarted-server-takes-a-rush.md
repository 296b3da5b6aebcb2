# A restarted stream server takes a whole waiting crowd

**State:** fixed
**Cost:** none

`Shortage.RandomSeedsKeepThePromises` found it. A server whose slow core holds 100 streams came back under a waiting crowd, took 557 in half a second, and stalled for 2.5 s.

**Causes.** Its first 88 streams made one turn last 0.3 s. It then obeyed all the orders that had waited, and only afterwards looked at its room.
And that look read 2% of the core, as the gauges' first reading reached back over the idle time before the first edge came. In the simulation that included the 25 s for which the process was dead.

**Fix.** A server whose turn is over a beat late looks at its room before it opens a stream. A room starts its gauges at its first look. The first change alone did not help.

**Test.** Seed 52 of that test failed without them. Like any seed, it belongs to one commit.
