# A player stays on HLS, and saves no place, while its page's edge refuses beside an idle one

**State:** open
**Cost:** none

An independent tester (a model) found it, and wrote this account. No fix has been tried.

**Promise.** The return from HLS once WebSockets get through, without which no place is saved.

**Trigger.** A student falls to HLS. Her page's edge is drained, and another is idle. WebSockets work again. After 25 s she is still on HLS, with no saved place. A full edge should do the same.

**Cause.** By reading: `isAdmitted` (ed5c5901) asks only `api.entrance`, and ignores the route and a refusal's `also_try`. Before, any open socket was enough.

**0.5.0.** Not run. 2 runs of 2. The control drains nothing, returns and saves.

**Test.** `tests/open_bugs/studio/hls-stays-beside-drained-edge`, which is expected to fail.
