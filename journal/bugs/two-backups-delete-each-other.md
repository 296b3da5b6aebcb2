# Two backups with `--keep 1` deleted each other

**State:** fixed
**Cost:** the checks of two backups in one folder take turns

Shown by an independent tester (a model). Two that ended together both exited with 0, and left the folder empty.

**Cause.** Each checked its own file and then deleted all others, with no lock.

**Fix.** Rotation locks the folder. One whose file is gone by then deletes nothing, as a checked backup has taken its place.

**Test.** `Rotation.TwoThatEndTogetherLeaveABackup`.
