# The first copy of a media folder made nodes refuse the cluster's library

**State:** fixed

**Cost:** a new field in descriptions, which 0.5.0 passes over

**Found by** an independent tester (a model), on the real programs. If the video was copied before `identity`, every node then refused the library for good. It came with [identities](../the-clusters-library.md), and was never released.

**Cause.** A folder with any file of a lecture and no `identity` passed for an earlier release's library, and the director settled on that.

**Fix.** A node takes a folder for such a library only once it has a description, and reads `identity` again after seeing one. Writers judge as before, so an old library whose lectures are all removed gets no new identity.

That left a copy whose first description came before `identity`. So a folder's descriptions now repeat the number, and a node goes by the first that it can read.

**Test.** `ACopyWithNoDescriptionYetIsNotTakenForAnEarlierReleasesLibrary` and `ACopyWhoseDescriptionsComeBeforeItsIdentityIsStillThatLibrary` in `tests/adapters/media/own_library_test.cpp`.
