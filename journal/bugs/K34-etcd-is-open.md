# etcd is open by default

**State:** fixed
**Cost:** an upgrade step: move to the package's etcd, or set `etcd.allow_open`

Known from the manual. The default was Debian's etcd on the loopback interface, which any user of that machine reaches. Deleting its notes lets an outdated ledger pass.

| A stranger | Gains |
|---|---|
| Writes | Nothing: [values are sealed](K27.md) |
| Reads | The director's name and address, and drain orders. The ledger's notes confirmed a guessed id, and [are now encrypted](erasures-fill-etcd.md) |
| Deletes, overwrites or puts back | An election is held up, or an order or a note is lost. Playback goes on |

**Fix.** The package has a unit for an etcd of Convoy's own, which asks clients and peers for a certificate. Directors and commands refuse to go without one, unless `etcd.allow_open` is set.
At first they did not test whether an operator's own etcd asks for it, as a reader (a model) noted. Each now tries one read without a certificate, and refuses a member that answers.
A member that is down at that moment is not judged. The etcd of `convoy up` is still open to its machine's users.

**Test.** `ConfigTest.ADirectorUsesNoOpenEtcdUnlessASettingAllowsIt`, and `tests/shipping/etcd_test.sh`. `KnownBugOfEtcd.WhoeverReachesAnOpenEtcdCanVoidAValue` shows what the setting costs.
