# After a restore, the only playing device was told `superseded`

**State:** partly fixed
**Cost:** an old disk again outranks every restored save of an earlier release

An independent tester (a model) found it, in trying an earlier fix. With retention, a second tab was opened after the restore, and every later save of the playing one was refused.

**Cause.** [A fix for old disks](retired-node-undoes-restore.md) put an earlier release's save back as a live one. The tab moved its day to today, so the edge could not rule out that it was made since.

**Fix.** That fix is undone, and the script exits 0.

**Left.** With `ERASED=1`, what the restore brings back is an erasure by 3915fcf, which tells no time either. That is [the known bug](went-back-supersedes-lone-device.md) for that release's records. No fix was tried for it.

**Test.** The two tests of the undone fix, in [the other find](opening-makes-earlier-backup-win.md), cover the cause. None plays on afterwards.
