# Messages that are true

Independent testers (models) killed every stream server under 500 viewers. After a minute the dashboard said "Order fine, no viewer interrupted" and "Rate fine", and students read "A lot of people are watching". Each message had been inferred from something that is usually, but not always, the same thing.

## A refusal's cause

`edge_full` stood for a full edge, a dead or silent stream server, a library out of reach and a drain. `no_slot` also stood for a late first frame.

| Option | Why not, or why |
|---|---|
| New values of `reason` | The protocol of 0.4.0 does not say what a player does with an unknown one. The web player would wait where it must ask the next edge, and the C++ player would not decode the message |
| New values of `short_of` | The same for the C++ player. The edge also reads "short of something" as "the whole cluster may be full" |
| **A new field, `cause`** | Players ignore unknown fields. `reason` keeps saying what to do, and no player's logic changed |

The player's table of messages now lists the reasons that mean a crowd. Any other reads as a fault, where the default used to be the crowd.

The same mistake was made over HTTP: every 503 became "Can't reach the video service", though an edge had answered. The player now keeps an edge's answer. An edge cannot tell a new library from a bare mount point, so the student reads what holds for both: there are no recordings here at the moment.

## The dashboard

Its verdicts came from events in the last minute. Viewers who get nothing are interrupted once and cause no late frame, so an outage turned fine after 60 s.

A gauge of stalled viewers was considered and not built. An edge cannot see that a refused victim has paused or gone to another edge, and a victim keeps connections to several. But victims keep asking, so the counter `unfed` counts each time that one is refused or let go. It rises for as long as the outage has victims, whatever its cause. With no viewers there are no victims, so the dashboard also looks at whether any edge and any stream server is ready.

The alerts already paged when no stream server was ready. None covered victims who get nothing from nodes that are ready, unless they were refused, and `ConvoyViewersGetNothing` now does. `ConvoyOutOfRoom` fired for late first frames, and `ConvoyEdgeNearlyFull` for a room that was not measured yet.

## An edge that the proxy does not list

| Option | Why not, or why |
|---|---|
| Compare the edge with `[nodes]` | The usual mistake is to list it there and not write the proxy's settings again |
| The proxy names its edges in a header | Needs new settings, says nothing in an idle cluster, and anybody who reaches an edge can send it |
| **The edge asks for itself through the proxy** | Tests the path that players take, with any proxy's settings, and notices a dead proxy too |

A 404 makes the edge unready only if the same file is served without the edge's path. Inside a campus the public name may be another web server's, and a check must not take every edge out of service. An edge that cannot reach the public address knows only whether somebody has come to it, and says so until then.
