# `lectures measure` deleted what `lectures extras` had just made

**State:** fixed
**Cost:** none

Found by an independent tester (a model). With both running, about ten of 300 lectures lost their sound alone or thumbnails again.

**Cause.** It wrote back the whole recording as it had read it at its start.

**Fix.** It sets only the sizes, in the latest description. `extras` already worked that way.

**Test.** `OlderSlide.KeepsTheExtrasThatItGetsWhileItIsMeasured`.
