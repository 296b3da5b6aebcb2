# On a network that refuses WebSockets, what played from the buffer was never saved

**State:** fixed
**Cost:** one HTTP request for each round that reaches no edge, while the place is unsaved

An independent tester (a model) found it. A student played a whole lecture from her buffer, and it was not Watched.

**Cause.** Only a stall led to HLS, and only HLS saved over HTTP.

**Fix.** After a round that has reached no edge, the usual player posts its saves, until one fails or an edge answers on a WebSocket. Posting every overdue save was rejected, as that would add a request for each viewer of a slow cluster.

**Test.** In `web/test/sitting.test.ts`, "what plays from the buffer is posted while no WebSocket gets through".
