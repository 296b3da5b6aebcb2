# SCC captions with non-drop timecode ran 3.6 s an hour early

**State:** fixed
**Cost:** captions that were stored before keep their times until they are added again

An independent tester (a model) found it. Cues were 1.2 s early after 20 minutes.

**Cause.** The reader ignored the sign before the frames, and counted 30 to a second.

**Fix.** After a colon, 30 frames last 1.001 s.

**Test.** `StoredCaptions.TimecodeThatDropsNoNumbersRunsSlow`, which failed without the fix.

The script and its control exit 0.
