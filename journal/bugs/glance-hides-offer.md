# After a look further on, the saved place was behind the bookmark

**State:** fixed

**Cost:** none

Found by an independent tester (a model). A student stopped at 1:01, played 6 s from a link to 3:20, and reloaded.

**Cause.** The player took any place before the latest as one that the student had watched past.

**Fix.** Only a place that is no glance passes another.

**Tests.** `web/test/places.test.ts`, "a glance further on leaves in view the place from before", and `web/test/browser/screens.test.ts`, "after a look further on and a reload, the place from before is in view".
