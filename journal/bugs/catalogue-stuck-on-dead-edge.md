# The catalogue was stuck on the edge that had served it

**State:** fixed

**Cost:** one more request, with a read of the store, for each visit to the list

Found by an independent tester (a model). With that edge dead no card opened, and "Trying again soon…" stayed under an open
lecture.

**Cause.** Only an open session knew other edges, and the page's timer did nothing under a lecture.

**Fix.** The page's scripts share the edges that they have heard of. With no lecture open, the list asks once for a route. A list
that is out of reach is tried again under a lecture too.

**Tests.** "the next lecture opens though the edge that served the page is gone" in `web/test/connections.test.ts`, and the two
tests of the catalogue's edge in `web/test/browser/interface.test.ts`, failed before the fix. The script and its control exit 0.
