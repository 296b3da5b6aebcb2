# Tests changed with the repairs of seeds

| Old | New | Why |
|---|---|---|
| `KnownBug.AVictimsSaveWaitsBehindAnEarlierOneWithNoQuorum`: seed 77019221 must show the bug under one of 20 shifts | `Simulation.AStalledScreenDoesNotWaitOutNoQuorumTwice`: it must keep every promise under 4 shifts | [The bug is mended](bugs/seed-77019221.md) |
