# Tests that changed with claims between edges

| Old | New | Why |
|---|---|---|
| `KnownBug.WithNoDirectorAPassIsOwedAStreamOnEveryEdge`, an expected failure on two edges with a stand-in for the directory | `ACopiedPass.FeedsOneConnectionWithNoDirector`, on a whole simulated cluster | [The bug is mended](bugs/K31-one-pass-takes-reserve-on-each-edge.md) in the part that the stand-in replaced. The old test wanted no frame at all for a copy, which no edge gives even with a director: a victim waits for no count |
