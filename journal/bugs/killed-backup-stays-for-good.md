# What a killed backup had written stayed for good

**State:** fixed
**Cost:** none

An independent tester (a model) suspected it of a backup that gets SIGTERM. That one cleans up, but after SIGKILL or a power cut the `.partial` file stayed, with students who were later erased.

**Cause.** Rotation knew only finished backups.

**Fix.** A writer locks its file, and `--keep` deletes this store's partial files that nobody has locked.

**Test.** `Rotation.DeletesWhatAKilledBackupLeftAndSparesOneUnderWay`.
