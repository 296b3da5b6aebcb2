# Tests changed with the beats

Both are expected failures of open bugs. Each held only by the luck of its seeds, and failed under one or two of four values of `CONVOY_SIMULATION_SHIFT` before the change.

| Test | Old | New | Why |
|---|---|---|---|
| `KnownBug.AWaitingCrowdOnASlowLinkDelaysVictims` | One of four seeds must show the bug | The same four run, and up to 26 more until one shows it. Each has all the old checks | With fewer beats none of the four showed it, though other seeds still do |
| `KnownBug.AVictimsSaveWaitsBehindAnEarlierOneWithNoQuorum` | The seed must show the bug, and no other problem | The same faults under up to 20 shifts. The first run with any problem must have that one alone | The same |
