# Other users could read an original while it was converted

**State:** fixed

**Cost:** none

**Found by** an independent tester (a model), on the real programs. The user `nobody` read a teacher's whole file under `drafts/`, though `originals/` is shut.

**Cause.** The copy that a conversion reads lay in a folder of the usual mode. So did each part, and each summary of viewings, while it was written.

**Fix.** Those folders are made for the owner and the group alone. The drafts around them stay open, as a removal looks into every writer's, also root's.

**Test.** `UploadsTest.NorCanTheyWhileItIsWrittenOrConverted`.
