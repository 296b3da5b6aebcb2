# Why there are edges between the stream servers and the viewers

## The problem

Piggybacking was invented for networks with multicast: one stream leaves the server, and routers copy
it. Browsers on the open internet get no multicast. If the stream server itself wrote to each viewer,
a merge would save a disk read and not one byte on its link, which is the scarce thing.

## Options

Only the last was built, so the first two are arithmetic.

| Option | What a merge saves | What else follows |
|---|---|---|
| One tier: stream servers hold the viewers | Nothing on any link | A lecture's viewers must meet on one server to merge at all, and a dead server disconnects them |
| Two tiers, with edges that cache | Nearly everything, with no merging | That is a CDN: each edge needs the catalogue's storage or a large share of it. It is a different product |
| **Two tiers, with edges that only copy** | Real bytes on the stream servers' links | A merge is one process's decision. A busy lecture spreads over all the stream servers. A dead stream server disconnects nobody |

An edge holds 240 ms of a stream, and never feeds one stream from another's frames, so the saving is
the merging's and not a cache's.

## What we measured

With 20,000 real `steady-brief` players on separate machines, over two minutes, 868 MB left the
stream servers and 9,760 MB crossed the last hop. The last hop is not reduced by merging, and the
player's buffer adds 4 to 17% to it. Every report prints both, so that nobody takes one for the other.

Stream servers are nearly free in CPU: 24 of them used 107 CPU-seconds in that run, and the edges
1,204. So the tier that we added is the one that costs machines, and its cost is per write.
[Send-ahead](send-ahead.md) is the answer to that.

## What it cost us

- Streams merge only on one edge, so a lecture that outgrows one needs [bands](bands.md).
- An edge is a second thing that can fail under a viewer, and the harder one:
  [companions must find each other again](recovery.md).
