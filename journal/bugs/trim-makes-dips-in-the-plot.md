# A trim makes dips at both ends of the plot

**State:** fixed
**Cost:** two more numbers in a span of the figures. What was watched before 0.8.0 keeps its dips

Found by an independent tester (a model). Six students watched all of a lecture that was trimmed to 0:04–0:36, and both ends showed 1.2.

**Cause.** A span's frames were divided by its whole 5 s.

**Fix.** Dividing by today's trim would make a peak of all that was watched before it. So the edge, which knows the trim of the time, notes how often the part that was left was played. The page's total of time watched now comes from the studio.

**Test.** `ViewingLogTest.ASpanThatIsTrimmedCountsByWhatIsLeftOfIt`, `ViewingArchiveTest.ATrimMakesNoDipAndNoPeak`, and the first of `web/test/browser/studio.test.ts`, which expected the dips.
