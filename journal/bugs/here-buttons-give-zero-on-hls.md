# With the preview on HLS, the editor's "here" buttons give 0:00

**State:** fixed
**Cost:** none

An independent tester (a model) found it, on a network that refused WebSockets. With the preview at 0:08, the buttons for a trim and a chapter entered 0:00.

**Cause.** `Preview` followed only the `frame` event, which HLS never raises.

**Fix.** On HLS it asks the player for its position.

**Test.** "the buttons that take the preview's time do so on HLS too" in `web/test/browser/editing.test.ts`.
