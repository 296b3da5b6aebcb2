# Four looks at search results erased the place that was watched to

**State:** fixed

**Cost:** `played` in each save

Found by an independent tester (a model). A student watched to 3:05, opened four results for 2 s each, and was offered only 0:12, 0:07 and 0:02.

**Cause.** The store could not tell two seconds from an hour, so the oldest of a browser's places went.

**Fix.** Each save says how much its viewing has played, and a glance pushes out only glances. Both players used to name a link's own frame as `from`. They now name only a stored place, as a viewing that continues an unknown place is no glance.

**Tests.** `web/test/browser/screens.test.ts`, "four looks at other moments leave the place that was watched to on offer", and `tests/scenarios/played.txt`.
