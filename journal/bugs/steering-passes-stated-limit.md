# Streams ran faster than the manual's 4.5%

**State:** fixed
**Cost:** at speeds of 1.25, 1.75 and 2, streams meet up to 5% later. Normal speed is unchanged

An independent tester (a model) saw frames whose `period` was 4.71% fast and 2.4% slow. The promise allows 5%, but the manual says 4.5% and 2.2%.

**Cause.** `Budget` derives the limits from the whole frames that a window may hold. At some speeds the rounding leaves more room than at normal speed.

**Fix.** No speed is steered harder than normal speed. At first only the manual was changed, to the larger figures.

**Test.** `Budget.SteersNoHarderAtAnySpeedThanTheManualSays`.
