# An old backup of a platform with no issuer went to another platform's students

**State:** fixed
**Cost:** where there is an issuer, restoring such a backup, or one of 0.3.0, needs `--issuer`

Found by an independent tester (a model). A backup of 3915fcf with HS256 tokens was restored after a move to an LTI platform, whose student 17 got another person's place.

**Cause.** Such a backup names no issuer, and the restore gave its ids to whoever had the plain ones.

**Fix.** Only the operator knows. So `restore` refuses unless neither the config nor the store has an issuer, or `--issuer` names the backup's.

**Test.** `StoreCommands.ABackupThatNamesNoPlatformIsNotGivenToThePresentOneUnasked`.
