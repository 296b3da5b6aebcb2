# A course's page that stayed in view never learnt of other devices

**State:** fixed
**Cost:** a read of the store for each card of a visible page, every 20 s, within the edge's allowance

An independent tester (a model) found it. A lecture that was finished on a phone showed as Watched only after a reload.

**Cause.** Its timer fetched the list again, but no progress that it had already.

**Fix.** Each timed refresh asks again for the lectures that are shown.

**Test.** "a page that stays in view learns of another device" in `web/test/browser/course.test.ts`.
