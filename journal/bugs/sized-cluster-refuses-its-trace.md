# A cluster built as `sim --size` said refused students of the same trace

**State:** fixed
**Cost:** it asks for more edges

An independent tester (a model) found it. Of 120 students, one in five paused. The three edges that it gave never admitted 18 of them.

**Cause.** It priced only viewers who were on a stream, whereas an edge keeps a place for all. And it took the whole link and all cores for room, where an edge takes 85% and 80%. The link that it gave for a stream server had the second mistake too.

**Fix.** The simulator books a place for each viewer, at their speed. Sizing and admission share the margins in `roles/room/margins.h`.

**Tests.** `ClusterNeeds.EdgesKeepAPlaceForThoseWhoPauseButNotForThoseWhoStop`. `EdgesFollowWhicheverRunsOutFirst` had asserted the low figure.
