# A faster speed that a resume had dropped was still shown

**State:** fixed

**Cost:** None.

Found by an independent tester (a model). With room for 1x alone, a student paused, chose 2x and pressed Play. It played at 1x,
while the menu and `playbackRate` said 2x. An earlier fix of this round had brought it.

**Cause.** `Viewing.onRefused` lowered the speed but reported that it was retrying, and the element resets the menu only for an
action that is given up.

**Fix.** That refusal is reported as given up, so the player says so, and the menu and the session's speed go back.

**Test.** "a faster speed that a resume drops is reported as given up" in `web/test/speed.test.ts` failed before the fix.
By reading, the C++ player does not have the bug: it reports the lower speed with `on_speed`.
