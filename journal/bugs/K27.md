# Whoever reached etcd could drain a node or name a director

**State:** fixed
**Cost:** values in etcd gain a seal, and unsealed ones from an earlier release are ignored

The security page listed it as a limit. Directors believed whatever etcd held, and etcd is open by default.

**Cause.** Nothing tied a value to the cluster.

**Fix.** Each value carries an HMAC of its key and content, under the cluster secret. One without it reads as absent, and is overwritten.

That left replay: a sealed old drain order could be put back, for a node that restarted together with the director. A node now
[keeps its last order on disk](K10-director.md), and tells a new director of an undrain. It does not tell of a drain. Directors forget a dead node
after a day, so a drain from the disk would have undone an undrain that was given while the machine was off.

**What is left.** Whoever can write to etcd can still delete values, as they could stop etcd. That holds up an election, or loses an order.
A node that never heard its undrain cannot outrank the old drain.

**Tests.** `RealEtcd.WhatIsWrittenWithoutTheSecretCountsForNothing` failed with the seal taken out. `Restarts.AnOldCopyInEtcdDrainsNoNodeThatRestartsWithTheDirector` was the
expected failure. There is no script.
