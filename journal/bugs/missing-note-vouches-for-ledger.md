# A missing note in etcd vouched for an outdated ledger

**State:** fixed
**Cost:** the first `erase` or `sign-out` after etcd's loss reads the whole store. `lectures restored` always does if there is a studio, and exits with 1 while the store has no quorum

Shown twice by an independent tester (a model). etcd and the ledger were lost, and the ledger of the night before an erasure was put back.
A sign-out of somebody else then made `restore` take that ledger, and the erased student's place returned. And `lectures restored` said that no erased student was in the summaries, though she was.

**Cause.** Both took "etcd has no note" for "nobody was erased". `note_ledger` wrote whatever ledger it was given as the store's first note, and `lacks_what_is_noted` was false with no note, and read only the last store's.
`erase` and `sign-out` also ignored the verdict that the ledger was outdated, and exited with 0.

**Fix.** A store's first note is written only after a scan has given the ledger all that the store has. `lectures restored` compares the ledger with every store's notes and with the present store.
It fails if the ledger names a store that is gone and has no note, as nothing then knows that store's erasures. `erase` and `sign-out` do their work and fail if the ledger is outdated.
The ledger is read after the notes, or an erasure in between would make it look outdated. No test covers that race.

**What is left.** If the store, etcd and the ledger are all lost, the cluster looks like one that never erased anybody.

**Tests.** `FirstNote.IsOfALedgerThatHasAllThatTheStoreHas`, `StoreCommands.AnOutdatedCopyOfTheLedgerIsRefused…`, and `test_a_restore_trusts_no_ledger_for_the_lack_of_a_note` in `tests/library/test_viewings.py`.
