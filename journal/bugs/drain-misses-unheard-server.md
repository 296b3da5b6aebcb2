# `drain` exits with 0 for a stream server that the director cannot hear

**State:** fixed

**Cost:** the drain of a stream server that is frozen or switched off fails, although the order is kept

Found by an independent tester (a model). Edges went on filling a server that `drain` had called down.

**Cause.** Edges [keep servers that have left the map](edge-drops-servers-that-director-cannot-hear.md), and learn of a drain only from the map. The command took down for empty.

**Fix.** It fails unless the server's machine refuses a connection. [Edges followed](drain-misses-unheard-edge.md).

**Test.** `Operations.TheDrainOfANodeThatCannotBeHeardFails`.
