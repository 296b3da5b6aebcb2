# With multicast, an edge admitted more viewers than could fall back to copies

**State:** fixed

**Cost:** Multicast saves bytes, but no longer lets an edge admit more viewers

Found by an independent tester (a model). A link for 45 copies admitted 120 listeners. A few seeks, or a loss of the datagrams, then broke the rate for all.

**Cause.** As in [quiet-slides-overbook-link](quiet-slides-overbook-link.md). By reading, the processor's price fell in the same way.

**Fix.** The same for the link. The processor's reading counts the copies that multicast saves, at their list price.

**Test.** `MulticastOnAStatedLink.AdmitsNoMoreThanCouldFallBackToCopies` and `Room.KeepsTheProcessorTimeThatMulticastSaves` fail without the fix. The script exits 0.
