# Commands exited 0 when their output could not be written

**State:** fixed
**Cost:** none

Found by an independent tester (a model): `convoy positions export ada > file` on a full disk left an empty file, and said nothing. So did `convoy token`.

**Cause.** Nothing flushed or checked standard output. **Fix.** `main` does, for every command. The commands that write files through a stream already checked it.

**Test.** `StoreProcesses.ACommandFailsIfItsOutputCannotBeWritten`, which fails with the check taken out. The script and its control exit 0.
