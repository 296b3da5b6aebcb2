# A healthy upload of 90 minutes was failed as hung

**State:** fixed
**Cost:** a conversion that loops while it reads or writes runs for the full 24 hours

An independent tester (a model) found it. It showed no progress during its pass over the pictures, and the studio ended it after 30 minutes.

**Cause.** FFmpeg 5.1 reports nothing until every output has begun, and that for closed captions usually never does. The survey and the making of copies never reported at all.

**Fix.** A filter prints each picture's time as it passes. The studio no longer goes by progress alone: any reading or writing by the conversion's processes is a sign of life.

**Test.** `IngestTest.ProgressFollowsThePicturesThoughOtherOutputsAreStillEmpty` and `WatchedRun.LetsOneGoOnThatReadsAndWritesWithoutALine`.
