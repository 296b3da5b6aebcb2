# The first place's held-up pause beats a later pause

**State:** open

**Cost:** "continue" opens the older of two places. Both are offered

An independent tester (a model) found it, also in 0.7.0. The laptop, which is first, pauses at 0 s, and its save is held up until 6 s. A phone plays from 1 to 4 s, and saves its pause at 8 s. The laptop stays first.

**Cause,** by reading. `Decision::date` never puts the first place's time earlier than its save's arrival, as that time is what others must beat.

**Fix.** None tried. The tester suggests keeping the stamp's date beside that time, and comparing late pauses with it.

**Test.** `KnownBug.TheFirstPlacesHeldUpPauseBeatsALaterPause`.
