# HLS never began once the page's own edge had died

**State:** partly fixed
**Cost:** a page whose first WebSocket fails fetches hls.js, although it may never need it

An independent tester (a model) found it. On a network that refuses WebSockets, with two of three edges up, the player stood for good.

**Cause.** hls.js was fetched only when HLS began, and the page's security policy lets scripts come from its own edge alone.

**Fix.** It is fetched as soon as a WebSocket fails on a page that has had none, which on such a network is as the page loads.
A page whose edge dies first, and which then moves to such a network, still needs that edge back or a reload. Fetching it on every page would mend that, at the cost of every student's first load.

**Test.** In `web/test/browser/fallback.test.ts`, "it needs nothing more from the player's own edge".
