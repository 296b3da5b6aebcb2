# An open HLS page started at a place that the student had left

**State:** fixed
**Cost:** one read of the store at the first Play. The old place may show until it is answered

An independent tester (a model) found it. A tab was opened at 0:11, the student watched to 1:01 on a phone, and Play in the tab went on from 0:11, which became the first place.

**Cause.** Over a WebSocket the edge reads the place at Play. HLS read it once, at the load.

**Fix.** [Both ways of playing now share one sitting](../one-sitting.md). HLS asks again when the page comes into view, and at a first Play with no chosen moment. It saves nothing until the answer, and waits if the store has no quorum.

**Test.** In `web/test/sitting.test.ts`, "Play continues from where the student has got to since the page opened", and the next two.
