# An old disk brought back a student who was erased under a fast clock

**State:** fixed for what the backup holds. For later saves, `restore` names the student
**Cost:** none

Found by a reader, and shown by an independent tester (both models). The shard lost an erasure that was dated two hours ahead. After a restore, which exited with 0 and named nobody, one old disk showed the student's place again.

**Cause.** A future date cannot be written back, or it would delete the student's next saves. So the restore wrote an erasure that covered nothing, and named only students of whom the store had rows.

**Fix.** The order of the ledger's lines proves that the erasure followed the backup, so it is written with the backup's time. Every such student whom the backup holds is named.
Writing it with the present time was turned down: that deletes the first save of a student who came back and pressed Play before the restore.

**Test.** `Restoring.AnErasureThatIsDatedInTheFutureStillShutsOutAnOldDisk`.
