# `status` showed no trouble on a node that could read no description

**State:** fixed
**Cost:** none

It was a tester's lead, from reading, and a test confirmed it. Only the node's log told.

**Cause.** Only a library that could not be listed was a trouble, and edges reported none of their library's.

**Fix.** Edges and stream servers name the lecture whose description they cannot read.

**Test.** `DiskLibraryTest.ADescriptionThatCannotBeReadIsReported`, which failed without the fix.
