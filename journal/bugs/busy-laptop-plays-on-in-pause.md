# On a busy processor the picture skips, and plays on in a pause

**State:** open

**Cost:** none

Found by an independent tester (a model). With a starved decoder the picture skipped 101 frames at a time, and up to 83 frames
followed a pause.

**Cause.** The playhead does not wait for the `Painter`, and the `Ladder` knows only the link.

**Fix.** None yet, and none was tried. The playhead would have to wait for a painter that is in sight, without stalling in a
hidden tab or on a decoder that has failed.

**Tests.** The suite `KnownBug` in `web/test/viewing.test.ts` has both halves.
