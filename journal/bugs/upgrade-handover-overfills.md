# The rolling upgrade from 0.3.0 breaks the rate

**State:** open

**Cost:** none

Found by an independent tester (a model). New players who were handed from one edge of 0.3.0 to another had up to 6% too many frames. The script still shows it: 10 violations among 300 viewers.

**Cause.** Not confirmed. By reading, 0.3.0's edge ignores the holds that a new player sends before a handover.

**Fix.** None tried. Sending 0.3.0's report as well would be code for old nodes alone.

**Test.** None: it needs an edge of 0.3.0, which the project's suites do not build.
