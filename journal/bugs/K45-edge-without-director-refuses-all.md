# An edge with no director and no kept map refuses everyone

**State:** fixed
**Cost:** such an edge does not know that it, or a stream server, was drained

An independent tester (a model) found it, and wrote this account as far as the cause.

**Trigger.** The director is dead. An edge starts with an empty data folder.

**Expected.** It plays, as its config names a sound stream server.

**Got.** `edge_full`, still after 25 s.

**Runs.** 3 of 3. The control passes: it keeps its folder.

**Cause.** Only the director gives out maps (docs/routing.md).

**How ordinary.** A new edge during an outage of all directors.

**Fix.** An edge that has kept no map starts from the edges and stream servers of its config. As before, it first waits 4 s for a director, and asks the others which lectures are closed.

**Test.** `Membership.WithNoDirectorAndNoKeptMapAnEdgeUsesTheServersOfItsConfig`.
