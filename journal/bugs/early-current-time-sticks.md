# A `currentTime` that was set early was ignored, and never changed

**State:** fixed

**Cost:** none

Found by an independent tester (a model). An ordinary script ran before the player's module, and its 83 stayed for good.

**Cause.** The assignment made a property of the element's own, which hid the accessor.

**Fix.** The element takes over `currentTime`, `playbackRate` and `token` when it is connected.

**Tests.** "properties that are set before the player's script has run take effect" in `web/test/browser/interface.test.ts` failed
before the fix. The script and its control exit 0.
