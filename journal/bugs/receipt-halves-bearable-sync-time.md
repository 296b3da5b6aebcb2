# With syncs of 100 ms, the receipt had four "continues" in ten refused

**State:** fixed
**Cost:** each commit's bytes are written twice, by two threads. That was not measured at a shard's full load

An independent tester (a model) found it. It came with [the receipt](two-damaged-logs-lose-a-save.md), so 0.5.0 does not have it.

**Cause.** A commit made two syncs in turn. A read waits for the commit under way and then for its own, so for up to four syncs, and fails after 300 ms.

**Fix.** Both files are synced at once. A power cut can then leave the receipt one write ahead of the log, so it holds that write, and opening puts it back.
A write that is whole in neither file was never confirmed. Once both syncs have ended, an unsynced change marks it as confirmed.
So a loss passes for a torn write only if the power fails within seconds of it, and that write is then damaged in both files, with the receipt's head and length intact.

The receipt names students, so each write overwrites all of the last, and opening clears it.

**Tests.** The four of `PowerCut`, and `Soundness.TheReceiptKeepsNothingOfEarlierWrites`.
