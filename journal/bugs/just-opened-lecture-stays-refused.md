# A page that meets an edge just before it sees an opening stays refused

**State:** fixed

**Cost:** a page that is rightly refused asks twice more, and shows the refusal at once as before

Found by a test: "a copied course takes over, and its old links work" waited two minutes for Play, once, in CI. It did not repeat in 200 launches on busy cores,
and the log lacks the page's words, so that this was its cause is inferred.

**Cause.** Closings are pushed to the edges, but each finds an opening at its own next scan, within 0.5 s of a folder and 2 s of a bucket. The test waited for one edge's answer.
The proxy could take the student to the other, and the page took its 403 as final.

**Fix.** The page says that it is refused, and looks twice more. The tests' `awaitLecture` asks every edge.

**Test.** "a lecture opens although an edge had not yet heard that it may", in `web/test/browser/devices.test.ts`.
