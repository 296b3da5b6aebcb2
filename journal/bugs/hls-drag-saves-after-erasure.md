# On HLS, a click on the bar stored an erased student's place again

**State:** fixed
**Cost:** none

An independent tester (a model) found it. Saving went on although nobody had pressed Play.

**Cause.** Chromium's time bar pauses the video while it is held and plays it afterwards, and every `play` event counted as a press.

**Fix.** A pause that begins with a seek, or with a button held down on the video, is the bar's for as long as that lasts. The play that ends it is no press. No event tells the two apart, so a finger that rests on the bar for over 0.6 s without moving still counts as a press.

**Test.** In `web/test/sitting.test.ts`, "the bar is no press after an erasure", and "what plays after the bar is let go is not dated as a pause".
