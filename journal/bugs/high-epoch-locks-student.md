# One save with a huge epoch ended a student's saving for good

**State:** fixed
**Cost:** none

Found by an independent tester (a model). After a save with the epoch 2^52 − 1, every sound player was answered `ticket` for ever, and `erase` spread that to all the student's lectures.

**Cause.** The edge ignored epochs above a limit, and the next ticket that it gave was above it.

**Fix.** The replicas judge a ticket now ([K1](K1.md)), so the edge ignores none. The limit bounds only how far a player's epoch can raise a new ticket,
which leaves room for 2^52 more.

**Test.** `Saving.NoEpochThatAPlayerMakesUpLocksTheStudentOut`, which failed before the fix. The script and its control exit 0.
