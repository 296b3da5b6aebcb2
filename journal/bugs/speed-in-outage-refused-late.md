# With no quorum, a change of speed in a waiting "continue" is refused late

**State:** fixed
**Cost:** none

An independent tester (a model) showed it. The refusal comes after 675 ms, and came after 515 ms in 0.5.0. The promise is 500 ms.

**Cause,** by reading. `Session.setSpeed` waits 200 ms for a route. The request then counts its 470 ms from its own start, not from the action.

**Fix.** That of [speed-change-late-at-frozen-edge](speed-change-late-at-frozen-edge.md).

**Test.** "a change of speed whose route is slow is still refused in time" in `web/test/session.test.ts`.
