# With no quorum, an old excuse can let a victim go on unsaved

**State:** open
**Cost:** the viewer plays on from a place that is not acknowledged, where promise 4 would send them back

Seed 1260 of `web/test/random-faults.test.ts` found it, as the only one of 2,000. It fails in 0.7.0's player too.

The store has no quorum, and an edge lets the viewer go, which is no failure. The viewer seeks, and the same edge admits that and says `edge_stalled` before a frame has been shown. The screen then goes on after its recovery.

**Cause, by reading.** `Supply` keeps an explanation until a frame is shown, so the first one also covers the second stall.

**No fix was tried.** An explanation that has run out could be dropped when a new stall begins, in both players.

**Test.** None is expected to fail. `WEB_SEED=1260 npm test` shows it, until a change shifts the seeds.
