# An edge that missed a closing, and found no director, served the lecture

**State:** fixed

**Cost:** with no director, an edge that starts serves no stored lecture until it reaches the admin port of another edge or a stream server

**Found by** an independent tester (a model), on the real programs. It had an old copy of the folder, and was stopped during the closing.

**Cause.** After 4 s it went by its own disk.

**Fix.** It asks up to 16 of the nodes that it remembers, each second, until some answer.

**Test.** `EditionsTest.AnEdgeThatMissedAClosingAndFindsNoDirectorWaitsForAnotherNodesWord`. It replaces the expectation that such an edge "does not wait for ever".
