# `accept-loss` on a healthy store voided every link

**State:** fixed
**Cost:** while etcd is down, the command waits up to 30 s longer, and still voids the links

An independent tester (a model) found it. A second run voided the links that had been reissued after the first.

**Cause.** The cut-off went by the kind of command, and not by whether a shard lacked its quorum.

**Fix.** If every shard has a quorum, the command does nothing. But a run that broke off may have brought the quorum back and not yet set the cut-off, and a store with no quorum can record nothing. So the command notes in etcd that a cut-off is owed, and makes one whenever the note stands or cannot be read. A run that breaks off while etcd is down leaves no note, so the next one names that case and the cure. `replace --accept-loss` always cuts off, as it may lose data while a quorum serves.

**Test.** `SignIns.AcceptingNoLossShutsLinksOnlyIfAnEarlierRunBrokeOff`. It fails without the fix.
