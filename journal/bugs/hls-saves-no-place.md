# A lecture that was watched by HLS left no place

**State:** fixed

**Cost:** an HTTP request for every 5 s of HLS

It was a documented limit. A student with no decoders, or on a network that refuses WebSockets, began at the old place every time.

**Cause.** Saves travelled only over a WebSocket, and the edge kept a ticket's state for each connection.

**Fix.** A save now dates itself, so an edge takes one by `POST`. HLS uses the usual player's `Saver`, and the two hand it over with its device, so a change of player keeps one place and is no press of Play. HLS offers the other places too, as a link would otherwise hide the saved one. After a refused return it stays, as each try stops the lecture for about 2 s.

**Tests.** In `web/test/browser/fallback.test.ts`, "a browser with no decoders saves its place and what it has played", and the next.
