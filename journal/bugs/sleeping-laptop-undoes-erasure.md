# A laptop that slept through an erasure stored the old place again

**State:** fixed
**Cost:** none

An independent tester (a model) found it. A student paused offline, the laptop slept, and the operator erased the student. On waking it saved the pause. Sleep was emulated, by stopping `performance.now()`.

**Cause.** `paused_ms` counted sleep, and `pressed_ms` did not, so the press seemed later than the erasure.

**Fix.** One function gives both ages. The C++ player has only a steady clock, and does not run on devices that sleep.

**Test.** In `web/test/places.test.ts`, "a pause within an outage says how old it is".
