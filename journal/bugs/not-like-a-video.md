# Six more ways in which the element was unlike a video

**State:** fixed

**Cost:** `paused` is false from `play()` on, also while the lecture loads. A refused `play()` is not taken up by a later token or lecture.

Found by an independent tester (a model). During a load, `currentTime` read 0 after it was set, and `paused` stayed true after
`play()`. A play after the end raised `pause`. The promise of `play()` never settled for a malformed id or a removed element, and
after a rejection the next lecture played by itself.

**Cause.** The properties read only the session, and a load had three ways to end of which one rejected the promise, without
forgetting the wish to play.

**Fix.** They read the wishes too. Every final end of a load goes through `refuseLoad`, a removal cancels the play, and only what
was playing raises `pause`.

**Tests.** "so are `currentTime` and `paused` during a load, …" and "a `play()` that cannot come true is rejected, …" in
`web/test/browser/interface.test.ts` failed before the fix. The script and its control exit 0.
