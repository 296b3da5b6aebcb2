# A restarted edge sends viewers back before it has reached a healthy, distant store

**State:** fixed
**Cost:** none

An independent tester (a model) found it, and wrote this account.

**Trigger.** A lone edge is killed, and restarted a second later. Its stream servers are near. Two of the three replicas are 40 ms away, each way (`MS` sets that). All replicas serve throughout.

**Expected.** Its viewers go on where they stood.

**Got.** Those who dial in its first moments get `unsaved`, `no_quorum` after 300 ms, and `rewound`. They see up to 5 s again: 2 to 22 of 40 viewers.

**Runs.** 5 of 5, each at the first restart (35 to 60 ms). None in four restarts with a near store, nor at 20 ms.

**Cause** (by reading). The edge admits `recover` as soon as a stream server answers. Until the first issuer is known, `IssuerStore::submit` gives a victim's save only `kLongestAnswer`, as if an outage were already known. The handshakes, the layout and the issuer's read take longer. `ask_every_shard` waits for every shard, so another shard's outage should do the same with a near store (not tried). `/readyz` does not wait for the store either.

**How ordinary.** One crash, with replicas in other regions. It is not K14, which needs a cut and lies in `StoreClient::deadline_of`.

**Fix.** It went with [the fix for an edge that was cut off](K14-sent-back-with-healthy-store.md), and has no test of its own. The script shows it on 0.5.0, and no longer does.
