# A player stays on HLS, and saves no place, while its page's edge refuses beside an idle one

**State:** fixed
**Cost:** a look may open up to ten connections in turn, while edges refuse

An independent tester (a model) found it, and wrote this account.

**Promise.** The return from HLS once WebSockets get through, without which no place is saved.

**Trigger.** A student falls to HLS. Her page's edge is drained, and another is idle. WebSockets work again. After 25 s she is still on HLS, with no saved place. A full edge should do the same.

**Cause.** By reading: `isAdmitted` (ed5c5901) asks only `api.entrance`, and ignores the route and a refusal's `also_try`. Before, any open socket was enough.

**0.5.0.** Not run. 2 runs of 2. The control drains nothing, returns and saves.

**Fix.** It asks the edges that a request over HTTP would, and those that their refusals name. It stops if all are full, or if an edge answers over HTTP alone.

**Test.** "the way back from HLS passes an edge with …" in `web/test/copies.test.ts`.
