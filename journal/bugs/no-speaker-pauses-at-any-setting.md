# With no sound device, any setting paused the lecture

**State:** fixed

**Cost:** None.

Found by an independent tester (a model). In Firefox with no sound output, a key such as C, or a return to the tab, paused the
lecture and asked for a click. An earlier fix of this round had brought it.

**Cause.** `ConvoyPlayer.onPreferences` checked for blocked sound after every preference. The check was meant for unmuting.

**Fix.** It checks only when a change unmutes, and only if no click or key stands behind it, as a play does.

**Test.** "with no sound device, a setting or a return to the tab does not pause" in `web/test/browser/interface.test.ts` failed
before the fix. The C++ player has no sound.
