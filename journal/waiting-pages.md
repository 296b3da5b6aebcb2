# A waiting page offers Play without asking

A page that was opened before a release said when the lecture opens, and then did nothing.

| Option | Load from 20,000 pages |
|---|---|
| Ask every second | 20,000 requests a second, for as long as they wait |
| Load the lecture within 2 s of the release | 10,000 pages a second, each with four requests and a handshake |
| Hold a request until the release | The same burst, and proxies end a request after 3 s |
| **Offer Play by a timer, and load at the press or the next look** | 1,312 looks in the busiest second (simulated), and each page's load once |

Only the last was built. The timer comes from the edge's `Retry-After`, as a student's clock may be wrong. A look every 12 to 24 s finds a release that
has moved, and keeps the connection. 1,300 looks a second over 2,000 TLS connections took 0.14 of an edge's core (AMD EPYC, one run).

The price is that an early press waits for the description and a handshake, which an open lecture's page has ready. The page's title and `ready` event come
with the load, up to 24 s after the release.
