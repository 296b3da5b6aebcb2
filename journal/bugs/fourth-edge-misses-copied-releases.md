# Edges beyond the third missed copied descriptions for minutes

**State:** fixed

**Cost:** in a folder of over 2,500 lectures, every node again looks at 1,000 descriptions a second, and at all after a change

**Found by** an independent tester (a model), on the real programs. Of 800 descriptions that were copied late to the fourth edge, it still lacked 300 after 40 s.

**Cause.** It [relied on three edges](../watching-a-folder.md) to find changes, but they watch their own copy.

**Fix.** Every node lists its own folder.

**Not built.** Listing only while some lecture is known to be behind. That misses a copy which pauses after the known ones, or which comes before the three edges' copy.

**Test.** `CatalogueScannerTest.MissesNoneOfMoreEditsThanTheClusterKeepsIfItsCopyComesAfterTheNews`.
