# Starts miss 500 ms near a failure

**State:** partly fixed
**Cost:** none

Known from the audits before 3915fcf.

[Seed 700876](seed-700876.md) is mended. A frozen edge and a frozen replica at a round trip of 120 ms no longer make a start late, and we do not know which earlier change ended that:
`Margins.ADistantStartThatMeetsAFrozenEdgeAndAFrozenReplicaIsOnTime` was written as an expected failure, and passed.

Of [the web player's cases](K20-web-player.md), only that of a page with all its files in the browser's cache is open. It has a test.
