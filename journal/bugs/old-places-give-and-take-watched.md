# Places of 0.6.0 gave and took Watched wrongly

**State:** fixed

Found by an independent tester (a model), on a real cluster. After the upgrade a new recording was watched unseen, and so was a lecture whose end an outdated replica remembered. Watched was lost by undoing a trim, and by a look that had been made under 0.6.0.

**Cause.** Watched was derived from the highest first frame of any copy of the old list, for whichever recording and trim the lecture had today.

**Fix.** The latest copy of the list counts, with its furthest place too. A lecture's description keeps the recording and trim from before its first change, and the list counts only for that recording.
What 0.7.0 has stored as watched stays, as nothing tells a wrong one from a right one. Nor is a trim or replacement known that was made before 0.8.0, unless the record has play of the earlier recording.

**Tests.** `Rows.OldPlacesCountForTheRecordingAndTheTrim…`, `Rows.AnOldListIsWatchedByAPlaceBehindALook…`.
