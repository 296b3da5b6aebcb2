# Whoever reached etcd could drain a node or name a director

**State:** partly fixed
**Cost:** values in etcd gain a seal, and unsealed ones from an earlier release are ignored

The security page listed it as a limit. Directors believed whatever etcd held, and etcd is open by default.

**Cause.** Nothing tied a value to the cluster.

**Fix.** Each value carries an HMAC of its key and content, under the cluster secret. One without it reads as absent, and is overwritten. Forging is ended, but replay is not: someone who can write to etcd can still delete a value or put back a sealed one that they saw. An old drain order loses to any node or director that knows a later one.

**Test.** `RealEtcd.WhatIsWrittenWithoutTheSecretCountsForNothing`. It failed with the fix taken out. `KnownBug.AnOldCopyInEtcdDrainsNoNodeThatRestartsWithTheDirector` shows the replay.

There is no script.
