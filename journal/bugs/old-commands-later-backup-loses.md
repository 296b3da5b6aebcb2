# A later backup by 3915fcf's command lost to an earlier one

**State:** fixed
**Cost:** an old disk again outranks every restored save of an earlier release

An independent tester (a model) found it, in trying an earlier fix. In a half-upgraded cluster, the new command took one backup and the old command the next. Restored in order, the first won.

**Cause.** [A fix for old disks](retired-node-undoes-restore.md) put an earlier release's save back as a live one. Only a backup that names the store can replace such a one.

**Fix.** That fix is undone.

**Test.** `Restoring.NorOneThatThatReleasesCommandMade` failed before. The script exits 0.
