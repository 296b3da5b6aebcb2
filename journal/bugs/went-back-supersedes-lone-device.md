# After two disks are lost, the only device that plays is told `superseded`

**State:** open
**Cost:** none

An independent tester (a model) found it, in trying the latest fixes. It then saves no more until Play is pressed.

**Cause.** `has_unknown_rival` lets a higher ticket displace only a restored save, and the surviving disk has a live one.

**Fix.** None yet, and none was tried.

**Test.** None in the project yet.
