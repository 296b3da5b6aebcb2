# A viewing that a closing stopped did not save its place

**State:** fixed
**Cost:** none

An independent tester (a model) showed it. A seek was refused as `not_found`, and up to 5 s were lost.

**Cause.** The web player gave up its last save at a final refusal.

**Fix.** It saves where the screen stood, over the connection that it has, as the C++ player does.

**Test.** "a viewing that a closing stops saves its place" in `web/test/places.test.ts`.
