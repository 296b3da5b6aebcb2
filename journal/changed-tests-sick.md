# Tests that changed with the handling of sick nodes

| Test | Old | New | Why |
|---|---|---|---|
| `KnownBug.CollapsedEdgesHaveNotSettledAfterFifteenSeconds` | Expected the bug in seeds 1 to 3 | Runs seeds 1 to 36, three at a time, until it shows. Each run's load, fault and checks are the same | Of the three, only seed 1 showed it, and no longer does since [an edge's own delays mark no path as rough](bugs/own-stalls-mark-paths-rough.md). The bug is not mended: it showed in 8 of 36 seeds before, and in 7 after |
