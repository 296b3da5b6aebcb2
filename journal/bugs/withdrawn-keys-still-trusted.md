# A platform could not withdraw its last key

**State:** fixed

**Cost:** Availability: a platform that answers with an empty key set by mistake locks its students out until the next fetch, 2 s after a refusal.

Found by an independent tester (a model). The scripts are `withdrawn-keys-still-trusted` and `withdrawn-key-still-trusted`. After
`{"keys": []}`, tokens of the old key still worked.

**Cause.** A valid set with no usable key was taken for an outage.

**Fix.** Any valid set replaces the keys. An empty one is logged and shown in the status.

**Tests.** `Platform.CanWithdrawItsLastKey` failed before the fix. `CoursePlatform.ReplacesAKeyUnderItsOldIdAndThenWithdrawsIt`
covers a running edge.

**Scripts.** `withdrawn-keys-still-trusted` exits 0, and its control 0. `withdrawn-key-still-trusted` exits 2, and its control 2.
The one that exits 2 stops before its trigger: it expects a list from an empty folder, which [must give 503](ready-on-empty-folder.md).
An independent check (a model) found that to be the only reason. With `lectures/` made in that folder, it exits 0.

That check also found the test of a running edge less strict than the script, as it made no launch with the withdrawn key. It now does.
