# An ordinary VP8 file was refused as several recordings

**State:** fixed
**Cost:** none

An independent tester (a model) found it. Its 188 hidden reference frames each had the time of a shown one. 3915fcf has it too.

**Cause.** Every packet with a repeated time counted towards the 3 s that show a second take.

**Fix.** Only a run of such packets counts, after its first third of a second. A second take is one long run.

**Test.** `Timeline.ScatteredRepeatsOfATimeAreNoSecondTake`, which failed without the fix. The script and its control exit 0.

**Since 0.5.0** [decoded pictures are counted](../ingest-framing.md), so VP8 needs no exception. `AwkwardRecordingTest.PicturesThatShareATimeAreABurstOrAreReported` replaces the tests of `Timeline`.
