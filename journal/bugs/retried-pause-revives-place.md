# After an outage of the store, a paused tab's retry brought back a replaced place

**State:** fixed in 0.8.0, where [edges decide](../edges-decide.md). The rest of this page is as of 0.7.0
**Cost:** a mark of 44 bytes in the record for each place that was left

An independent tester (a model) found it. Three replicas froze for 12 s, and a laptop paused meanwhile. Its save got `no_quorum`, but was stored when they woke. A phone continued from it before the laptop's next retry,
which then listed the place again, for 9 and 10 of 12 students. In a full list that pushed out an acknowledged place.

**Cause.** The record kept no trace of a place that had left. The edge saw the same save and record if the phone had continued from the laptop's *earlier* place, when dropping the pause would lose all that was played in the outage.

**Fix in 0.6.0.** A place leaves its list only once a note of its sequence and frame is stored, under a key of that viewing's own in the same slot. A save that claims nothing and has no place reads its viewing's note first.
If the note has its sequence or a later one, or its frame, it is answered as kept and lists nothing. The same frame does count if it is the latest pause, as a new sitting may end where the last did.

A note is a fact, which 0.5.0 stores and expires already, so no format has changed. An edge of 0.5.0 writes and reads no notes, and the bug remains for its viewers until it is upgraded.
A tab that retries after more than 30 days finds no note, and is listed again.

**Rejected.** A longer record: replicas and edges of 0.5.0 refuse it, so an upgrade could not roll. A blank place as a tombstone: a full list has no room for one, and that is where a place is lost.
One list of notes for each record: enough reloads outrun it, and an erasure would have to find it.

**Since [rows](../rows.md),** a mark in the record does the note's work, in the save's one write.

**The limit.** A record keeps 16 marks. Once its mark has gone, the retry looks just like an old pause that was never stored, which must be kept.
Taking such a pause for one that was pushed out would trade this fault for the loss of a place. More marks, or hashes of them, only move the limit. A note under another key is a second write.

**Tests.** `Saving.ARetriedPauseIsListedOnlyIfItsPlaceWasReplacedAtAnotherFrame` and `ARetriedPauseWhosePlaceWasPushedOutPushesOutNoLaterOne`, which both failed without the fix.
The script and its control exit 0, and so did the script with all replicas of 0.5.0, and with two replicas and one edge of it.
