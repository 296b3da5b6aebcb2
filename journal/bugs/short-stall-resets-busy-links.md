# A short stall of an edge reset its busiest links

**State:** fixed

An independent tester (a model) stopped an edge for 550 ms while it took 1,478 streams of 1.5 Mbit/s from one stream server. The link closed, and 1,645 viewers were interrupted.

**Cause.** The server went on queueing 270 MB a second for the edge, and the network ends a link whose queue passes 64 MiB.

**Fix.** A server adds no frames to a queue of over 40 MiB. Its streams fall behind, and catch up in turn once the edge reads again.

**Test.** `StreamServerTest.QueuesNoMoreThanALinkHoldsForAnEdgeThatDoesNotRead`.
