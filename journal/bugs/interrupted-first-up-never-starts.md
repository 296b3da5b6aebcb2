# Ctrl-C in the first `convoy up` left a folder that did not start again

**State:** fixed
**Cost:** none

Shown by an independent tester (a model).

**Cause.** `found` refuses a store that is half founded, and `up` removed its mark of a new store although that had failed.

**Fix.** While the mark is there, nothing can have been saved, so `up` finishes with `accept-loss`. The mark stays until that succeeds.

**Test.** `StoreCommands.ALocalClusterFinishesAFoundingThatWasInterrupted`.
