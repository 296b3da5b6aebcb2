# On a busy processor the picture skipped, and played on in a pause

**State:** fixed

**Cost:** The sound has gaps where the picture cannot keep up, and the picture shrinks.

Found by an independent tester (a model). With a starved decoder the picture skipped 101 frames at a time, and up to 83 frames
followed a pause.

**Cause.** The playhead did not wait for the `Painter`, and the `Ladder` knew only the link.

**Fix.** Once a decoder has lost ten frames, the playhead waits until it has caught up. That is a stall like any other, so two of
them bring the smallest rendition. Nothing waits for a display that has not been refreshed for 1.5 s, or for a decoder that has
given up. A pause or stop takes the place back to the first frame that was not painted, which also mends a pause that a blocked
page handles late.

The lag counts from where the wait began. A fixed limit would have held the sound after every glance at another tab. The buffer
also keeps the key frame of a display that trails it, which a full one used to drop.

**Tests.** The five tests of a slow decoder and a busy page in `web/test/viewing.test.ts` fail without the fix. Two beside them
hold that a hidden tab plays on.
