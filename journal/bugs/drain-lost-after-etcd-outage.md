# A drain that only its node has heard is lost when both it and the director restart

**State:** open
**Cost:** none

An independent tester (a model) found it, in trying the latest fixes. etcd was away when the order was given.

**Cause.** A node passes on only a remembered undrain, for [a reason](K27.md) that does not hold here.

**Fix.** None yet, and none was tried.

**Test.** None in the project yet.
