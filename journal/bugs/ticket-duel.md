# Two devices that started together outbid each other's tickets, and neither was saved

**State:** fixed
**Cost:** one more round to the store for a save's third ticket and each later one

An independent tester (a model) found it. At a round trip of 100 ms, 38 of 200 students waited over 5 s with a healthy store, some for the whole run. 3915fcf did not show it.

**Cause.** A claim whose ticket was no longer the highest was offered a new one. That voided the rival's offer on its way to the player and back, and so on in turn.
3915fcf stored a beaten save, so one viewing soon owned the record and renewed at the edge. [Proposals](K1.md) took that way out.

**Fix.** A player that comes back with the offered ticket has played since it was told of the stored save. While that same save is stored, the edge now renews by itself, as it does for `replaces`. The worst wait is 0.5 s, or 1.2 s after an outage.
The tester suggested a random pause. That must outlast the rival's round trip, which the edge does not know, so it was not built.

**A second form.** Two writers on one edge share their batches. Each one's ticket spoiled the other's save, until one gave up with `no_quorum`. From its third ticket on, a writer now reads first, which leaves the other a round to save in.
That mends two writers that renew. Where one of them keeps taking up offers, this form is rarer but [still open](two-tabs-told-no-quorum.md).

**Tests.** `Ownership.TwoDevicesThatStartTogetherAreBothSavedInAFewRoundTrips` failed in 275 of its 400 cases, and `Lockstep.TwoWritersThatRenewTogetherAreSoonBothAnswered` shows the mended part of the second form.
The model for `spin` has the new rule. With four saves it catches an edge that takes an offer for leave to displace any save.
The sound model showed no counterexample in the first 183 million states of that search, which then ran out of its 30 GB. The searches of CI are complete, with 4% more states than before. The others of `--deep` were not run again.
