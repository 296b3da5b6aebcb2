# Tests changed with the repairs of seeds

| Old | New | Why |
|---|---|---|
| `KnownBug.AVictimsSaveWaitsBehindAnEarlierOneWithNoQuorum`: seed 77019221 must show the bug under one of 20 shifts | `Simulation.AStalledScreenDoesNotWaitOutNoQuorumTwice`: it must keep every promise under 4 shifts | [The bug is mended](bugs/seed-77019221.md) |

## Second reading

By an independent reader (a model). **Sound.** The old test needed up to 20 shifts, so four might have missed the bug. With the fix taken out, three of the four fail. With it, all 20 pass.
