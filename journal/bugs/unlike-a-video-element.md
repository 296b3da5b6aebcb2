# `play()`, `playbackRate` and `pause` were not as for a video

**State:** fixed

**Cost:** none

Found by an independent tester (a model). `play().catch` threw, a rate that had just been set read as the old one, and no `pause`
came before `ended`.

**Cause.** The element returned nothing, read the viewing's speed, and announced one state.

**Fix.** `play()` returns a promise, `playbackRate` is the chosen speed, and the end raises both events.

**Tests.** "`play()`, `playbackRate` and the events at the end are a video's" in `web/test/browser/interface.test.ts` failed
before the fix. The script and its control exit 0.
