# A pause that was saved late jumped the order

**State:** fixed

Found by an independent tester (a model), on a real cluster. An edge froze for 12 s, and its student paused and watched elsewhere twice. The pause was listed second, not third.

**Cause.** The row was dated by the save's arrival.

**Fix.** A save that its stamp shows to be over 1 s late is dated by that, unless it is the first place. It costs a read.

**Tests.** `Saving.APauseThatWasHeldUpIsListedByWhenItWasMade`, `Saving.AStepOfTheClocksMakesNoSaveSeemHeldUp`.
