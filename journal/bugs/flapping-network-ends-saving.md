# Two outages in a row moved a player to HLS for good

**State:** fixed

**Cost:** on a network that drops handshakes in silence, HLS starts 2 s later

Found by an independent tester (a model). The network returned for 200 ms between two outages. The page then played HLS, and saved no place again.

**Cause.** One failed handshake after one HTTP answer counted as a network that refuses WebSockets, and nothing led back.

**Fix.** It takes two such rounds. No number of rounds is proof, so a page on HLS also tries a WebSocket every 10 s, and goes back to the usual player at its position when an edge admits it. Asking over HTTP once more would not have done: that request outlasts a short outage, and succeeds.

**Test.** `web/test/copies.test.ts`, and `web/test/browser/fallback.test.ts`, "once WebSockets work again, the usual player goes on from there and saves".
