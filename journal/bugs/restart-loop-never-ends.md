# The manual's wait after a restart never ended for a drained node

**State:** fixed
**Cost:** none

Found by an independent tester (a model). After `convoy drain edge-1` and a restart, `until convoy stats edge-1` ran for ever.

**Cause.** A drain order outlasts a restart, a drained node is not ready, and `convoy stats` fails unless it is.

**Fix.** The manual says so. `convoy stats` is unchanged, as scripts take its success to mean that the node serves. A loop that also ended on `drained` [ended too soon](restart-wait-ends-early.md), and was taken out.

**Test.** None, as only the manual changed.
