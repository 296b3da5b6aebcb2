# An edge that restarted with no director served nobody

**State:** fixed
**Cost:** format: edges and stream servers keep a file `last-heard` in a `data` folder

The page on failures listed it as a limit. The edge waited for a map until a director was elected.

**Cause.** It learnt the stream servers only from the director's map, which it kept only in memory.

**Fix.** It keeps the map's nodes and its own drain order on disk, and goes by them once it has heard no director for 4 s. The package's units
already had a folder each, so no setting is needed. A new edge, or one that is started by hand with no `data`, still refuses everyone.

Two other ways were weighed. The settings list the stream servers, but say nothing of drain orders, so a drained edge would have served.
Other edges have the map, but not after a power cut.

**Tests.** `Restarts.WithNoDirectorAnEdgeFindsTheStreamServers` was the expected failure. `Operations.AnEdgeThatRestartsWithNoDirectorServes` has real processes
and viewers. There is no script.
