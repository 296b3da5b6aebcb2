# After a short outage HAProxy marked every edge down

**State:** fixed
**Cost:** while no edge is ready, HAProxy asks the unready ones, as nginx does

An independent tester (a model) found it, in trying earlier fixes. After a cut of 0.6 s, 35 of 570 requests got 503.

**Cause.** [An earlier fix](haproxy-gives-up-with-a-good-edge.md) marks an edge down at its first failed connection, and a blip fails one to each.

**Fix.** Each edge is also its own backup, which nothing marks down.

**Test.** `Proxy.AStallOfEveryEdgeCostsNobodyAPage`, which failed with HAProxy without the fix.

The script and its control exit 0.
