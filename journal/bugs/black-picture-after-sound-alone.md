# A pause just after leaving the sound alone left the picture black

**State:** fixed

**Cost:** none

Found by an independent tester (a model). The pause came between the admission and the first picture.

**Cause.** The frame had been "painted" as sound, and the position had not moved, so the painter had nothing to do.

**Fix.** A change of source has the painter paint the standing frame again.

**Test.** `web/test/browser/screens.test.ts`, "a pause just after leaving the sound alone shows the picture".
