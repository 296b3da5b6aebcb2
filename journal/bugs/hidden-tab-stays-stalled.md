# A hidden tab stayed silent long after an outage

**State:** fixed

**Cost:** none

Found by an independent tester (a model). After a proxy had been away for 45 s, a student who was listening waited for up to a
minute more.

**Cause.** The sound's clock stands in for a hidden tab's timers, but it ticked only while there was sound.

**Fix.** It ticks whenever the player is not paused.

**Tests.** "a page that gets no timers, as a hidden one, goes on after an outage" in `web/test/browser/interface.test.ts` failed
before the fix. The script and its control exit 0.
