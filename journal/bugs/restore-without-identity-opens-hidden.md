# A backup that lacked `identity` opened hidden lectures

**State:** fixed

**Cost:** the operator must put the file back

**Found by** an independent tester (a model), on the real programs. `lectures restored` exited with 0 and named nothing, and a student played a lecture that was hidden after the backup.

**Cause.** Nodes [go by the descriptions](first-copy-makes-cluster-foreign.md) if the file is missing, but the command took the folder for an earlier release's library. It made the cluster adopt that, which drops every closing.

**Fix.** The command refuses a folder whose descriptions name a library and which has no `identity`. It gives the number that the file held.

**Test.** `test_a_backup_that_lacks_its_identity_opens_nothing` in `tests/library/test_own_library.py`.
