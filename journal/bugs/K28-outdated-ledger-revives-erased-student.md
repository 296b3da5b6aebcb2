# An outdated ledger brought an erased student back

**State:** fixed, unless the operator confirms an outdated copy
**Cost:** `erase`, `sign-out`, `backup` and `restore` each need etcd, and fail after 10 s without it. All but `restore` do their work first

Shown by an independent tester (a model). The ledger is copied with a backup, a student is erased, and the store and the ledger are lost. The copies brought her back.

**Cause.** The new disks, the backup and the copy have the same bytes whether or not she was erased. Only a record that outlives the loss can tell.

**Fix.** A command that writes the ledger notes [its erasures and sign-outs](backup-vouches-for-outdated-ledger.md) in etcd, under the store's name. `restore` refuses a ledger that lacks a line which was noted for the backup's store or a later one.
A single note would not do: the first nightly backup of the new, empty store would overwrite it. Copying the missing lines back was rejected, as a line's place in the ledger says which backups it covers.

**Test.** `StoreCommands.AnOutdatedCopyOfTheLedgerIsRefusedUntilItsOwnStoreHasMendedIt`.

**Without etcd.** At first every command only warned if etcd did not answer, as a reviewer (a model) pointed out. So `erase` exited 0 with nothing noted, `backup` passed a ledger that it had not checked, and `restore` took any copy.
Each now fails, and `--without-ledger` lets a store return before etcd does. `StoreCommands.WithoutEtcdNoCommandVouchesForTheLedger` fails without that.

**With no note.** If etcd's data is lost too, as with a whole machine, nothing remains that knew of the erasure. At first `restore` only printed a hint then.
It now refuses, shows the date of the ledger's last line, and goes on only with `--without-ledger`. So does one whose config names no etcd.
`StoreCommands.WithNoNoteOfTheLedgerARestoreShowsItsDateAndAwaitsTheOperatorsWord` covers that.

**What is left** is a limit: an operator who confirms an outdated copy brings the student back. `KnownBug.AnOutdatedLedgerRevivesAStudentIfNothingElseIsLeft` shows it.
