# On a full link, a student who pauses for a moment cannot resume, as the player insists on a larger picture

**State:** fixed
**Cost:** such a resume takes one more request, 110 ms later

An independent tester (a model) found it, and wrote this account.

**Trigger:** an edge's link is full. A student on *Automatic* plays the smallest rendition, pauses for a second, and presses Play.

**Expected:** she goes on, in the place that was kept for her.

**Got:** every retry asks for the next larger rendition, and is refused. After 20 s she has no frame, only "A lot of people are watching".

**Runs:** 4 of 4. In the control she has chosen the smallest size, and resumes five times in about 300 ms.

**Cause:** `Viewing.askJump` (`web/player/core/viewing.ts`) prefers `Ladder.forJump` to the held rendition. `Admission::book` takes that for growth. `onRefused` drops a faster speed from a refused resume, but not a larger rendition. The C++ player has only one.

**How ordinary:** plain use with default settings, at a peak, for students with good connections.

**Fix.** Once a larger rendition than the last admitted has been refused for want of room, the player asks for that one, until it is next admitted. A quality that the student chose in the pause goes back too, and they are told.

**Tests.** "a resume on a full edge does not insist on a larger picture" in `web/test/renditions.test.ts`, and "a larger one that is refused at the resume gives way to the old quality" in `web/test/quality.test.ts`.
