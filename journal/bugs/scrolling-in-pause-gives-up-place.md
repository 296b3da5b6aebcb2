# A paused student who scrolls down the course's page loses their place on the edge

**State:** open
**Cost:** none

An independent tester (a model) found it, and wrote this account. No fix has been tried.

**Trigger:** the page is in a frame, as on a course platform, and is the student's only player. The edge is full. She pauses, scrolls it out of sight for a minute, comes back and presses Play.

**Expected:** she goes on.

**Got:** a newcomer has her place within 2.5 s. She is refused again and again: "A lot of people are watching".

**Runs:** 3 of 3. In the control she pauses as long without scrolling, and resumes. A return within the pass's 60 s also works.

**Cause:** `ConvoyPlayer.onTick` (`web/player/player.ts`) makes every framed player that is scrolled away frugal. `Viewing.resting` then hangs up, and the pass expires. The manual says so only "of many paused players".

**How ordinary:** pausing to read the notes below, at a peak.

**Test.** `tests/open_bugs/pages/scrolling-in-pause-gives-up-place`, which is expected to fail.
