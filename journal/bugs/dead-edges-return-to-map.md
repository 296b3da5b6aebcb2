# One node's return puts long-dead edges back in the map

**State:** open
**Cost:** none

An independent tester (a model) found it, in trying the latest fixes. Plays then wait 4 s. 3915fcf did not do this.

**Cause.** By reading, `Roster::join` expects every node that was lost with most others, however long ago, and they are routed to before they are heard.

**Fix.** None yet, and none was tried.

**Test.** None in the project yet.
