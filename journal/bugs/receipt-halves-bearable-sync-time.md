# With syncs of 100 ms, the receipt has four "continues" in ten refused

**State:** open
**Cost:** none

An independent tester (a model) found it, and wrote this account. It came with [the receipt](two-damaged-logs-lose-a-save.md), which stays, as a wrong answer is worse than a refusal. Left to try: a receipt that holds the last write itself could be synced at the same time as the log.

**Trigger.** Each sync takes 100 ms on every replica, as on one machine's busy disk, while 40 students save. `SYNC_MS` changes it.

**Got.** 14 of 35, 17 of 34 and 14 of 35 were refused. The control had none of 93.

**Cause** (from reading). `RocksDisk::write` now makes two syncs in turn. A read waits for the commit under way and then for its own group's, so for up to four syncs, and fails after 300 ms.
The journal names the second write as a cost, but not this effect.

**0.5.0** does not have it at this delay: none of 59.

**Test.** `tests/open_bugs/store/receipt-halves-bearable-sync-time`, which is expected to fail.
