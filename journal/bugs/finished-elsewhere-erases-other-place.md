# A repeated first save erased a place that was never played from

**State:** fixed
**Cost:** none

An independent tester (a model) showed it. The lecture had been finished on another device, so it began at 0:00, and the 20:01 that the page still showed was erased.

**Cause.** For a "continue" that was admitted at 0, the web player sent the page's outdated first place as `from`.

**Fix.** It sends the admitted frame, as the C++ player does.

**Test.** "a lecture that was finished elsewhere starts again, and spares the page's place" in `web/test/places.test.ts`.
