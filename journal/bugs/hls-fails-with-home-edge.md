# HLS never began once the page's own edge had died

**State:** fixed
**Cost:** for a lecture that allows downloads, a browser fetches 185 kB of hls.js once, although it may never need it

An independent tester (a model) found it. On a network that refuses WebSockets, with two of three edges up, the player stood for good.

**Cause.** hls.js was fetched only when HLS began, and the page's security policy lets scripts come from its own edge alone.

**First fix.** It is fetched as soon as a WebSocket fails on a page that has had none. That left a page whose edge died first, and which then moved to such a network.

**Fix.** It is also fetched once the page is idle: paused with no frames arriving, or playing on a link that has shown room. A page that plays on a slow link from its first second, and never pauses, still lacks it, as the download would freeze the picture.

**Tests.** In `web/test/browser/fallback.test.ts`, the two that begin "it needs nothing more from the player's own edge".
