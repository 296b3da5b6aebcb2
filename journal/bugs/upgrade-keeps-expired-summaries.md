# After an upgrade, old summaries stayed but `export` hid them

**State:** partly fixed
**Cost:** summaries may stay for a second `summary_days` after an upgrade

An independent tester (a model) found it. The summaries were 20 days old, and `summary_days` was 14.

**Cause.** Deletion waits from when a studio first sees a summary, but look-ups went by the summary's date.

**Fix.** Look-ups give all that is stored. The second wait stays, so the tester's script still exits with 1: a studio that has just started cannot tell an old summary from a fast clock of its own, and no clock may delete by itself. docs/studio.md says so.

**Test.** `ViewingArchiveTest.AnOldSummaryIsShownForAsLongAsItIsStored`. `SummariesExpireWhenTheirDaysHaveReallyPassed` expected a stored summary to be hidden, and now expects it to be deleted at the next step.
