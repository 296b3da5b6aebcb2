# Just after a correction, captions got 500

**State:** fixed

**Cost:** a failed read of a lecture's file is followed by one of its description

An independent tester (a model) found it. Until an edge's next scan, up to 2 s with a bucket, it asked for the file that the edit had deleted.

**Cause.** The edge went by its catalogue alone.

**Fix.** After a failed read of captions, a poster or a thumbnail, it reads the description. If that is newer, it judges the student by it and reads the file that it names.

**Test.** `LectureSiteTest.CaptionsThatWereReplacedSinceTheLastScanAreServedIfStillOpen`.
