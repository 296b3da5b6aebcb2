# With no quorum, a page that was busy for 1.2 s went back

**State:** fixed
**Cost:** none

An independent tester (a model) found it. Three of five replicas were dead, and a script took the page's thread for 1.2 s. All 24 students went back by 10 to 13 s, although each answer to their saves called their edge sound.

**Cause.** Frames that come over 1.1 s after the last hold a stalled screen until its place is saved. But an edge could clear itself only if it had been doubted, and a busy page finds the queued frames before it doubts.

**Fix.** In both players, such frames name their edge as the silent one.

**Test.** "frames that come late from a sound edge send nobody back" in `tests/scenarios/places.txt`, which both players run. The next one holds the other side.
