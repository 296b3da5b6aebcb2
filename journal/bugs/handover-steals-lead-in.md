# Another student's `handover` took away a start's lead-in

**State:** fixed

**Cost:** none

Found by an independent tester (a model). A start met a handover that named no stream, and got frames that it could not decode.

**Cause.** A meeting's key had 0 both for a start and for such a handover, whose stream has no lead-in.

**Fix.** The key says whether it is a handover's.

**Test.** `Companions.AStartKeepsItsLeadInBesideAHandover`. It failed before the fix. The script and its control exit 0.
