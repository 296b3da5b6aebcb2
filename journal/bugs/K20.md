# Starts miss 500 ms near a failure

**State:** fixed, but for [K20-web-player](K20-web-player.md)
**Cost:** none

Known from the audits before 3915fcf.

[Seed 700876](seed-700876.md) is mended. A frozen edge and a frozen replica at a round trip of 120 ms no longer make a start late, and we do not know which earlier change ended that:
`Margins.ADistantStartThatMeetsAFrozenEdgeAndAFrozenReplicaIsOnTime` was written as an expected failure, and passed.

Of [the web player's cases](K20-web-player.md), only that of a page with all its files in the browser's cache is open.

**Test.** Its expected failure is "a recording starts late if its edge freezes just after it has admitted", in `web/test/connections.test.ts`. Nothing else is left here for one to show.
Starts [behind several frozen edges](K80-start-behind-frozen-edges.md) and [behind a busy proxy](K29.md) have their own files and tests.
