# After an upgrade, old summaries stayed but `export` hid them

**State:** a limit. Otherwise partly fixed
**Cost:** summaries may stay for a second `summary_days` after an upgrade

An independent tester (a model) found it. The summaries were 20 days old, and `summary_days` was 14.

**Cause.** Deletion waits from when a studio first sees a summary, but look-ups went by the summary's date.

**Fix.** Look-ups give all that is stored. The second wait stays, so the tester's script still exits with 1: a studio that has just started cannot tell an old summary from a fast clock of its own, and no clock may delete by itself. docs/studio.md says so.

**Why the wait stays.** One machine finds summaries that are dated 20 days before its clock, and no count. It was either off for 20 days, or its clock is 20 days fast. Its files are the same in both cases, and one requires the deletion that the other forbids.
A library that was in use until the upgrade has more evidence: the age of each summary at the date of the newest. That was designed but not built. One viewing under a fast clock would forge it, unless studios also marked every library that they have ever counted.

**Test.** `ViewingArchiveTest.KnownBugASummaryThatNoStudioHasCountedBeginsItsDaysAgain` shows what is left. `ViewingArchiveTest.AnOldSummaryIsShownForAsLongAsItIsStored`. `SummariesExpireWhenTheirDaysHaveReallyPassed` expected a stored summary to be hidden, and now expects it to be deleted at the next step.
