# A new library looked unmounted after a conversion that failed

**State:** fixed
**Cost:** an empty file in each claim of a folder, until its lecture is published

Found by an independent tester (a model). A first list's only row failed. After a restart the students' list gave 503.

**Cause.** An id is claimed before the conversion, and a claim with no lecture was taken for proof of a missing disk.

**Fix.** A claim is marked `unused` until it is published. Giving it back at a failure would not cover a conversion that is killed or still runs. Claims of earlier releases have no mark, and count as before.

**Test.** `MediaFolderTest.OnlyAnIdThatHasHadALectureShowsThatTheLecturesAreNotMounted`.
