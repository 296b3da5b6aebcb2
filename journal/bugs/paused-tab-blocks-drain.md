# One forgotten tab kept a drain from ending

**State:** fixed

**Cost:** none. Such a viewer could not have gone on elsewhere

An independent tester (a model) left a tab idle, trimmed its lecture or let its token expire, and drained its edge. `convoy drain` failed at its timeout.

**Cause.** The edge offered the tab a handover without end, every other edge refused it, and its place counted as load.

**Fix.** A draining edge frees the place of an idle viewer whose token has expired, or whom its own door would refuse for good. The connection stays, and can still save.

**Tests.** `Expiry.AnIdleViewerHoldsUpNoDrain` and `BadCopies.AnIdleViewerOfAReplacedRecordingHoldsUpNoDrain` fail without the fix.
