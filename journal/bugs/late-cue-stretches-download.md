# A cue after the lecture's end made the download as long as itself

**State:** fixed
**Cost:** none

An independent tester (a model) found it. A lecture of 20 s gave an MP4 of 602 s.

**Cause.** `kept_cues` shortened only cues that began before the end.

**Fix.** It leaves later ones out. The lecture still stores them.

**Test.** `StoredCaptions.ACopyHasNothingPastTheLecturesEnd`, which failed without the fix.

The script and its control exit 0.
