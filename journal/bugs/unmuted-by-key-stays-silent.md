# Unmuted with a key, a lecture played on in silence

**State:** fixed
**Cost:** none

An independent tester (a model) found it. A page had started it muted, with no click. After M it ran, and was saved as watched, with no sound.

**Cause.** Only a pointer or `play()` woke the sound.

**Fix.** Any change of volume that should be heard wakes it. If the browser refuses, the player pauses and says so.

**Test.** "a lecture that began muted, …" in `web/test/browser/interface.test.ts` failed before the fix. The refusal has no test. The script and its control exit 0.
