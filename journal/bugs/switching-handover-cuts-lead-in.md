# A `handover` with `switching` got a lead-in with no key frame

**State:** fixed
**Cost:** none

Found by an independent tester (a model), with random requests. A handover to frame 111 was admitted at 116, after a lead-in of frame 115 alone.
With half of the requests switching, it showed 7 times in 10,825 admissions. Convoy's own players never send the two together.

**Cause.** A switch begins where the present stream has got to, and the frames that it skips go to its lead-in. A handover's stream is opened with
no lead-in, so the skipped frames were all of it.

**Fix.** A handover ignores `switching`, which the protocol gives only to a `seek`, and begins at its `frame`.

**Test.** `Renditions.AHandoverIsNoSwitch` failed before the fix.

**A suspicion that did not show.** By reading, a switch that skips past all held frames and then loses its server would send a lead-in with a gap. On the test bench, 28 timings with servers 20 to 140 ms away gave whole ones. The first delivery has 520 ms of frames, and a switch waits for 300 ms at most.
