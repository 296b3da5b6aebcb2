# etcd is open by default

**State:** it lets nobody in, and leaks nothing about a student. Whoever reaches it can still spoil its values
**Cost:** none

Known from the manual. The default is Debian's etcd on the loopback interface, which any user of that machine reaches. The steps for several machines require clients' certificates.

| A stranger | Gains |
|---|---|
| Writes | Nothing: [values are sealed](K27.md) |
| Reads | The director's name and address, and drain orders. The ledger's notes confirmed a guessed id, and [are now encrypted](erasures-fill-etcd.md) |
| Deletes, overwrites or puts back | An election is held up, or an order or a note is lost. Playback goes on |

**Why the last stays.** Only etcd's own settings can refuse a client. They belong to another package, and that etcd may serve other programs. If Convoy refused to use an open etcd, it would still be open, and the cluster would have no director at all, which is the worst that a stranger can do now.

**Test.** `KnownBugOfEtcd.WhoeverReachesAnOpenEtcdCanVoidAValue`.
