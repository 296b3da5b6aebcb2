# After the upgrade, other users could still read the originals of 0.5.0

**State:** fixed
**Cost:** none

Found by an independent tester (a model). They stayed open until a teacher uploaded again.

**Cause.** [A kind's folder was shut](library-objects-are-world-readable.md) only when an object of that kind was written.

**Fix.** A studio shuts them all once it has found its library. Only a folder's owner or root can, and a cluster that runs no studio keeps them as they are.

**Test.** `test_a_studio_shuts_the_folders_that_an_earlier_release_left_open` in `tests/library/test_studio.py`.
