# An edge that was cut off with a stream server sent viewers back

**State:** fixed
**Cost:** if the quorum, the directors and every other edge are all lost, viewers try the dead edges before they come back

An independent tester (a model) showed it. The store was well, and other edges saved.

**Cause.** With one zone, an edge never counted as severed.

**Fix.** It also does if it hears no store, no other edge and no director. Its victims and then all its viewers are sent to try the others.

**Test.** `Witnessing.UnlessItHearsNoDirectorEither`.
