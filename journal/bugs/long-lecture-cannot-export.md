# A lecture of over four hours could not be exported

**State:** fixed
**Cost:** none

An independent tester (a model) found it. `export` called a good file "not whole". It came with the check of exports, and 3915fcf does not have it.

**Cause.** The check added up the packets' lengths as FFmpeg prints them in seconds, which loses 56 ms an hour.

**Fix.** It adds up samples.

**Test.** `ExportTest.HoursOfSoundAreCountedExactly`, which failed without the fix. The script and its control exit 0.
