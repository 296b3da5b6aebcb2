# A paused student who scrolls down the course's page loses their place on the edge

**State:** fixed
**Cost:** up to seven paused frames of a student stay connected out of sight

An independent tester (a model) found it, and wrote this account.

**Trigger:** the page is in a frame, as on a course platform, and is the student's only player. The edge is full. She pauses, scrolls it out of sight for a minute, comes back and presses Play.

**Expected:** she goes on.

**Got:** a newcomer has her place within 2.5 s. She is refused again and again: "A lot of people are watching".

**Runs:** 3 of 3. In the control she pauses as long without scrolling, and resumes. A return within the pass's 60 s also works.

**Cause:** `ConvoyPlayer.onTick` (`web/player/player.ts`) makes every framed player that is scrolled away frugal. `Viewing.resting` then hangs up, and the pass expires. The manual says so only "of many paused players".

**How ordinary:** pausing to read the notes below, at a peak.

**Fix.** Frames already count each other over a `BroadcastChannel`, and hang up near the edge's limit. One that is denied that, in a sandbox or in Firefox with storage denied, posts to the other frames of its tab instead.
It cannot count other tabs, so of such frames only the tab's last used stays connected out of sight. One that lies in a shadow tree too can be found by no other, and still hangs up: otherwise its student's seventeenth frame could not play.

**Tests.** "a frame that is scrolled away hangs up only among many" in `web/test/page-sockets.test.ts`. In `web/test/browser/frames.test.ts`, "… keeps its connection only once it has played", which had demanded the bug, and "of sandboxed frames that are scrolled away, the last used stays connected".
