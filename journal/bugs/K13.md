# K13: the audit's `burst` refused plays while over 6% of the slots were free

**State:** fixed

**Cost:** In a rush an edge may ask each of its servers before it refuses, within the same deadline

Found by the audit. It showed in two runs, and not in two later ones. The records were lost, so that this was their cause is inferred.

**Cause.** An edge asked six servers at most. Its counts are up to a tick old, and in a rush all edges fill the same servers at once, so six guesses could all be wrong.
A simulated `burst` on 500 slots, of which newcomers get 475, was read at each refusal. All six seeds refused with 464 to 467 taken, one of them twelve players at once. The audit allows 470.

**Fix.** An edge asks every server that seems to have room, and skips those whose guard is closed. The same seeds then refused with 470 or more taken. The rest is the tick.

**A wrong guess.** I first blamed the audit's samples. One real run before the fix, at `--scale 0.5` on eight busy cores, had no such violation, but its samples were 0.1 to 0.3 s apart. No real run has followed the fix.

**Test.** `Admitting.ANewcomerFindsTheFreeSlotsBehindServersThatAnotherEdgeHasJustFilled` fails without the fix.

After the fix, one run of `burst` at a scale of 0.6 with seed 47629 kept every promise. It did so in two of four runs before it, so that proves little.
