# The web player's starts near a frozen edge

**State:** open

**Cost:** none

Known from [the proxy's](../one-host-name.md) and [the browser's](../browser-failures.md) fault work. These are milliseconds from the
click to the first picture, in Chromium behind nginx, on four cores of a busy machine. The last row's edge was not really frozen:
the page dropped all that followed `admitted`.

| The first edge | Synthetic lecture | Recording |
|---|---|---|
| Is well | 211, 178, 231, 197 | 223, 241, 261, 244 |
| Is frozen, and the page is connected to it | 394, 440, 401, 445 | 440, 428, 426, 438 |
| Is frozen, and must be dialled | 476, 479, **502**, 473 | 461, 476, 477, 453 |
| Falls silent after `admitted` | 428, 396, 412, 413 | **826, 776, 824, 826** |

**Causes.** Behind a proxy the rival's handshake waits for the frozen one, which gets 150 ms more before it is cancelled. After
`admitted`, the player allows a key frame the time that it needs at 200 kbit/s, until it has measured the link. A browser shows
nothing of a message before its end, so a slow link and a frozen edge look alike.

**Why they stay.** Each shorter wait would cancel healthy starts: on a crowded edge in the first case, on a weak link in the second.
Those are far more common than a freeze in that moment. Neither was tried, as only the links benchmark could show the cost. Timing the
poster's download might give the link's speed in advance.

**Tests.** The suite `KnownBug` in `web/test/connections.test.ts` has both cases. Two tests beside it hold the same starts to 500 ms with no
proxy, and with small frames.
