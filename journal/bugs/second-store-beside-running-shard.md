# Empty nodes founded a second store beside a running shard

**State:** fixed
**Cost:** speed: a new store is founded 0.1 s later

**Found by** an independent tester (a model). One shard's machines went silent and lost their disks, with a config that did not name the other
shard. They came back and founded a store before that shard had found them, and the edge followed.

**Cause.** The running replicas' links sat out TCP's back-off for seconds, and the founder waited 0.4 s.

**Fix.** `Caller::insist` dials again ten times a second while TCP shows that nothing gets through, and the first link that opens takes over.
A founder that has been offered a layout founds nothing. If a second store is founded all the same, because the shard is cut off, running edges
stay ([the rule](edges-defect-to-empty-store.md)). Waiting 3.5 s before founding would also have done, at every first start.

The first version failed two seeds of five: the new link opened, and nothing was sent on it for a second. It now carries a probe at once.

**Test.** `Identity.AShardWhoseMachinesWereOffRejoinsTheOneThatRuns`, with a simulated back-off. All five seeds failed before. The script and its control exit 0.
