# A platform's clock that was far ahead went unnoticed

**State:** fixed

**Cost:** Availability: launches from a clock that is over ten minutes off, in either direction, are now refused whatever their lifetime.

Found by an independent tester (a model). The scripts are `platform-clock-ahead-accepted` and `launch-clock-ahead-accepted`.

**Cause.** Only the optional `nbf` bounded that direction.

**Fix.** `iat` must be within ten minutes of the edge's clock.

**Tests.** New cases of `Platform.LaunchesOnlyWhatWasAskedFor` failed before the fix.

**Scripts.** `platform-clock-ahead-accepted` exits 0, and its control 0. `launch-clock-ahead-accepted` exits 0, and its control 0.
