# The web player's starts near a frozen edge

**State:** partly fixed

**Cost:** Behind a proxy, an action's first handshake is cancelled after 235 ms if a rival waits, where it had 300 to 320 ms. A page downloads one poster though it has it in the cache.

Known from [the proxy's](../one-host-name.md) and [the browser's](../browser-failures.md) fault work. In Chromium behind nginx, a
start that had to dial a frozen edge took 453 to 502 ms. One whose edge fell silent after `admitted` took 776 to 826 ms for a
recording.

**Cause.** Behind a proxy the rival's handshake waits for the frozen one, which had two thirds of the time. After `admitted`, the
player allowed a key frame the time that it needs at 200 kbit/s, until frames had measured the link. A browser shows nothing of a
message before its end, so a slow link and a frozen edge look alike.

**Fix.** The first dial has half of the time. Until frames have come, the link's speed is taken as half that of the page's fastest
download from the edge, such as the poster or the script. A page that waits for the student fetches its first poster past the cache, so that it always has one.

**What stays.** A page that plays at once, with all its files in the browser's cache, knows nothing of its link, and that start is as late as
before. Until the first frame ends, a slow link and a frozen edge give it the same events. Each way round that costs healthy starts on slow links, which are far more common:

- Doubting every edge in time for a rival restarts them, which `web/test/renditions.test.ts` forbids.
- A download beside the start shares their link with the first frame.
- A speed that is remembered on the device restarts them whenever the student has changed networks.

The last two were reasoned, and not built. A small message from the edge just before the first frame would tell the two apart only in a TLS record of its own, and
was not built either. The links benchmark was not run again.

**Tests.** In `web/test/connections.test.ts`, "nor does it behind a proxy, …" and "nor does one that freezes before a recording's
first frame, …" fail without the fix. So does "a page that has its files in the cache still times its link" in
`web/test/browser/interface.test.ts`. The suite `KnownBug` of the first file has the page that has downloaded nothing.
