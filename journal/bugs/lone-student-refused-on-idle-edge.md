# The only student on a slow edge is refused at two seeks a second

**State:** fixed

**Cost:** One student who floods seeks can keep about two fifths of an idle link busy

Found by an independent tester (a model). On an idle edge of 30 Mbit/s, 3 of 8 seeks through a 720p photograph were refused. 0.5.0 admitted all.

**Cause.** By reading: a student pays off their bursts with a sixteenth of the link, however idle that is.

**Fix.** Students' own actions are also paid off with half of the link that newcomers have left, shared among all who owe. The room still takes those bytes for another program's, but the loan shrinks as newcomers come, so it keeps none out.
What one student may owe at once is unchanged, and that is what protects [the others](one-students-seeks-refuse-others.md).

**Test.** `SharingALink.OneWhoScrubsMayUseWhatNobodyHasBooked`: without the fix, 44 of 60 seeks are refused. `WhatAFloodHasBorrowedGoesBackToNewcomers` guards against the fix itself.
Two older tests held a flood to its sixteenth on an idle link, which was this bug. They keep their limits, on a link with nothing to lend.
