# One student's seeks without a lead-in overfill the link

**State:** fixed

**Cost:** A seek with `"lead_in":false` can be refused for the link, like any other. The lead-ins of victims and of switches down now count as debt, so starts and seeks wait behind them. See also [the share](one-students-seeks-refuse-others.md)

Found by an independent tester (a model). One student sought key frames nine times a second on eight connections, with `"lead_in":false`. None was refused, and twenty other students met over 160 violations of the rate.

**Cause.** Only a plain start or seek with a lead-in was checked against the link's debt, or added to it. But any request for frames can bring a key frame at once. `after_failure`, `recover`, `handover`, a patience of 1 ms and a switch to the same rendition each took over 60% of a link in the same way.

**Fix.** A seek with no lead-in is checked and charged for its key frames. Every lead-in that a request brings is charged to the link. Every request for frames, whatever it calls itself, is charged to its student's [share](../burst-shares.md), and is refused when that is used up.
Requests that go on from where frames ended are still not refused for other students' debt, as their screens would stall.

**Test.** All six cases of `FloodingALink.TakesLittleOfItWhateverTheRequestsSay` fail without the fix.
