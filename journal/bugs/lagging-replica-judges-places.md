# A replica that lagged deleted, revived and misordered places

**State:** fixed

Found by an independent tester (a model), on a real cluster. One replica of five was frozen for 1.8 s, or one of three was cut off. An offered place was deleted, a glance became a real place and pushed one out, a real place became a glance, an outdated frame came back, the latest place was not offered, or a late pause went first.

**Cause.** That replica judged each save by the part of the record that it had, and the merge kept its guess: a presumed source, a mark at an old frame, a rank, a date or a cap.

**Fix.** [The edge decides](../edges-decide.md), once, from a quorum's answer. That costs a read for the first save after a press.

**Tests.** `Rows.AReplicaThatHasAnyOfTheWritesChangesNoOffer`, `Rows.TwoThatContinueFromDifferentFrames…`, `Ownership.OneReplicaThatLagsChangesNoAnswer`.
