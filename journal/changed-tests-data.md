# Changed tests: stored rows

| Test | Was | Is | Why |
|---|---|---|---|
| `OperatedStore::play` | Revised a list | Sends one save, as after a ticket | Revisions are gone |
| `Operations.NotesOfReplacedPlacesGoThroughMovesAndRestores` | Read each note back | `WhatHidesAPlaceGoes…`: a retried save brings no place back, after a move or a restore | Notes are gone. It now checks their purpose |
| `Operations.ReservationsAndFactsGoThroughMoves`, `Replication.AReservationAndASave…`, and four tests in `forgetting_test.cpp` | Wrote a reservation | Write a record with no place, or another viewing's row | Reservations are gone |
| `Replication.ASupersededWriteIsToldTheNewerRecord` | A higher revision won | The viewing's higher sequence wins | No write replaces another viewing's row |
| `Formats.ValuesMergeToTheSameInAnyOrder` | Random lists | Random rows and marks, with no cap or erasure | Those two make the order matter, as `record.h` says. The model checks them |
| `Formats.AReplicaDoesNothingForAnotherVersion` | 0.4.0 got no answer | It is refused like any other, and so is 0.6.0 | The special case is deleted |
| `GoneBackInTime.ARestorePutsTheLaterPlaceOnTop` | Offered 50,000 and 1,000 | Offers only 50,000 | Stricter: the backup now says that she continued from 1,000 |
| `Restoring.NoClockPutsAnotherStoresBackupAboveALiveSave`, `restored_over_a_counted_save` | The later viewing continued from the earlier | It does not | The same. The expected lists are unchanged |
| `Restoring.CountsTheErasedPlacesThatItDeletes`, half of `GoneBackInTime.AnErasureDeletesWhatTheOldDisksHold…`, and `RestoringAfterAnyHistory` with every clock wrong | `restore` went by the times | They pass `--trust-clocks` | It now asks there, which two new tests check. The expected results are unchanged |
| `StoreProcesses`, six restores | No flag | `--without-ledger` | These configs name no etcd, so nothing vouches for the ledger. One of them checks the refusal first |
| `OldData.ABackupRestoresWhole`, from 0.3.1 on | Wrote a value from before the erasure straight into the new store | Restores it from a backup | **Narrower.** Another store's erasure now has no generation here, so that it can delete no first save. No disk of that store can join this one. The direct write stays wherever it may be the same store |
| `WentBack.ItDoesSoThoughEveryClockIsNowSlow` | The save since the loss stayed first | Both places are offered, in either order | **Weaker.** A rank is a date, and the device that still plays brings its rank from before every clock went back an hour |
| `WentBack.OneReplicasRestartCostsNoRevision` | One save after the loss, then the restart | `…NoNewRank`: two saves, then the restart | After a loss the rank is renewed by the first two saves. The restart still costs nothing |
| `tests/audit/upgrade.py` | From 0.4.0, with all replicas at once | From 0.6.0, one at a time, with a step back and kills during the raise. It also compares each student's whole list | The gate is new |
