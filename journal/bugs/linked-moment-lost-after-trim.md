# A link's moment was lost if the lecture was trimmed under the page

**State:** fixed

**Cost:** none

Found by an independent tester (a model). A student opened `?t=0:40`, pressed Play after a trim, and then "Play it". It began at 0:00.

**Cause.** The moment counted as used at the press of Play, although that was refused.

**Fix.** It is used once the picture moves. "Play it" also [keeps the player's position](play-it-starts-elsewhere.md).

**Test.** `web/test/browser/screens.test.ts`, "after a trim, Play it goes on from a link's moment or a seek, and digits follow the bar".
