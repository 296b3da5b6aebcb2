# A return from HLS saved a place after an erasure, with no press

**State:** fixed
**Cost:** none

An independent tester (a model) found it. A student was erased while their page played HLS. When WebSockets worked again, the usual player came back by itself, and stored a place.

**Cause.** Every new viewing counted as a press of Play.

**Fix.** The plain player keeps the time of the last real press, in either player's controls, and the viewing that takes over dates its saves from that.

**Tests.** In `web/test/browser/fallback.test.ts`, "a return is no press", and the next.
