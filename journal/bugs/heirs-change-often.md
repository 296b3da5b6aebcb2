# Standbys move more often than a first test allowed

**State:** open
**Cost:** none

A test allowed 4,000 moves of standbys in ten steady minutes, and met 6,550. It was replaced by [a comparison with hashing](../zone-routes.md), which has no limit. No promise breaks: each move costs a handshake.

**No fix was tried.** The limit was a guess, and fewer moves would leave the edges less even after a zone's loss.

**Test.** `KnownBug.HeirsChangeOftenUnderASteadyAudience` is that test again. It also fails at 8,000.
