# `/start` answered before the release

**State:** fixed

**Cost:** Protocol: it now gives 403 with `Retry-After`.

Found by an independent tester (a model).

**Cause.** It had checks of its own, which left the release out.

**Fix.** It shares the description's checks.

**Tests.** `CoursePlatform.OnlyATeacherStartsALectureBeforeItsRelease` fails against 3915fcf.

**Scripts.** `start-before-release` exits 0, and its control 0.
