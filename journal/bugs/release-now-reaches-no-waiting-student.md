# A student who waited at a hidden lecture was never offered Play

**State:** fixed
**Cost:** a waiting page asks every 12 to 24 s

An independent tester (a model) found it. 70 s after the teacher had released it, the page still said that it was not released.

**Cause.** The page waited only if the refusal named a time, and otherwise gave up after three looks. For the same reason a kept link to a hidden lecture was not followed.

**Fix.** A lecture with no release time is waited for like one whose time is far off.

**Test.** "a student who waits at a hidden lecture is offered Play once it is released" in `web/test/browser/course.test.ts`.
