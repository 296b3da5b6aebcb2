# `convoy drain` emptied the last edge that could check tokens

**State:** fixed
**Cost:** the last sound node of a role cannot be drained while the others are impaired. SIGTERM still stops it

An independent tester (a model) found it, in trying earlier fixes. The other edge had restarted while the platform was away.

**Cause.** Missing keys are a trouble and no obstacle, and `has_ready_peer` looked only at obstacles. It also counted a node of the standing map that a new director had never heard.

**Fix.** The node that takes the load must be heard, ready and no worse off. The same reading showed that an unready edge's room counted as reserve, which it no longer does.

**Tests.** `Drains.LeaveNoLoadToANodeThatIsWorseOff`, `Drains.LeaveNoLoadToANodeThatANewDirectorHasNotHeard` and `Roster.AnUnreadyEdgesRoomIsNoReserve`. Each failed without the fix.

The script and its control exit 0.
