# After a trim, "Play it" went to another place

**State:** fixed

**Cost:** none

Found by an independent tester (a model). It went to the place of a glance on another device, or dropped a seek that was made after the player had stopped.

**Cause.** The player loaded the lecture anew with no position, so the store's first place decided.

**Fix.** `reloadInPlace` hands on the position if the student has played to it or chosen it, on HLS too. A player that has done neither still leaves it to the store.

**Test.** `web/test/browser/screens.test.ts`, "after a trim, Play it goes on from a link's moment or a seek, and digits follow the bar".
