# On a full link, a student who pauses for a moment cannot resume, as the player insists on a larger picture

**State:** open
**Cost:** none

An independent tester (a model) found it, and wrote this account. No fix has been tried.

**Trigger:** an edge's link is full. A student on *Automatic* plays the smallest rendition, pauses for a second, and presses Play.

**Expected:** she goes on, in the place that was kept for her.

**Got:** every retry asks for the next larger rendition, and is refused. After 20 s she has no frame, only "A lot of people are watching".

**Runs:** 4 of 4. In the control she has chosen the smallest size, and resumes five times in about 300 ms.

**Cause:** `Viewing.askJump` (`web/player/core/viewing.ts`) prefers `Ladder.forJump` to the held rendition. `Admission::book` takes that for growth. `onRefused` drops a faster speed from a refused resume, but not a larger rendition. The C++ player has only one.

**How ordinary:** plain use with default settings, at a peak, for students with good connections.

**Test.** None, as its script does not show it every time.
