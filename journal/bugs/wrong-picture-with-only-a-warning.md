# A lecture with wrong colours or wrong edits is published with only a warning

**State:** fixed
**Cost:** such files are refused. Each kind of colour up to eight takes one more scaling of every picture

Found by an independent reader (a model) of the manual. Past four kinds of orientation and colour, the briefest were converted as if they were of the first. An edit list that could not be followed was left to FFmpeg, which plays something else.

**Cause.** Both were limits of ours, which a warning passed on to the teacher.

**Fix.** Eight kinds are converted rightly. More than that, and a list that cannot be followed, are refused before any encoding, with the advice to export the file anew.

**Test.** `ChangingPicturesTest.EightKindsOfColourAreKeptAndMoreAreRefused` and `EditListTest.APartThatPlaysBackwardsIsRefused`.
