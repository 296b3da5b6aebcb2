# After an orderly stop of the cluster, the remembered map has no stream server

**State:** open
**Cost:** none

An independent tester (a model) found it, in trying the latest fixes. With no director, the restarted edges then refuse everyone.

**Cause.** `Member::remember` keeps the last map, even one that the stream servers have left, and with the passing marks of their drains.

**Fix.** None yet, and none was tried.

**Test.** None in the project yet.
