# A repeated pause at a fast clock brings back its replaced place

**State:** fixed, but on a replica that has missed the save that gave the row its rank

**Cost:** if edges disagree on the store's time, a place that the student has gone on from can be offered again. None is lost, and the first stays first

Race 91001606 of `Ownership.NoStepOfAClockLosesAPlace` found it, at bb8eaa1d.

The record's times were an hour ahead, as an erasure's had been. A viewing paused, and repeated that save through an edge whose agreed clock was an hour ahead of another's.
Replicas were restarting, and the repeat was still unanswered when another viewing continued from the place, through the other edge. When the replicas had caught up, the place was back, in second position.

**Cause.** A save renews its row to the earlier of its rank and its date, and [a renewal lifts a mark](../renewals-and-turns.md). With right clocks a pause's date is before any mark that follows it. Here both were an hour later.

**Fix.** An edge repeats the row's rank in every save, and a replica took that for a press. A save that names only the rank which the row already has now renews nothing.
A replica that lacks that rank cannot tell the two apart. We rejected dating a mark after its row's rank, as a rank from the future would then keep a later press from lifting the mark at a replica that lags, which hides a true place.

**Test.** `Rows.APauseThatIsRepeatedAtAFastClockBringsNoReplacedPlaceBack` showed the place before the fix. The model has the new rule, and that race and 14,400 others pass.
The races do not excuse what is left, so a long run of them could fail by it.

**Left.** Of 24,000 further races with steps of the clocks, three still brought a replaced place back, as they did before the fix: 92006083, 92011323 and 92101748.
The first is this case: a pause is repeated at a clock that is an hour ahead. In the other two, a claim was repeated among rows dated an hour ahead, and ended up renewed to exactly its mark's time. That is what a replica does that has the mark. They are traced no further.

In race 95017258, a glance's earlier save was renewed an hour ahead, and so outlived the mark by which the cap had dropped its later one. That race passes at bb8eaa1d. We did not find out whether this fix or only another course brings it about.
