# After a clock jump and a reboot, victims bounced between edges

**State:** fixed
**Cost:** none

An independent tester (a model) found it. The director and an edge restarted with their clock 30 minutes ahead. When the store later lost its quorum, no victim went back to their saved place.

**Cause.** The director noted when the store was last reached before it had taken over the cluster's clock. That time stayed in the future, so every edge believed that the others could save.

**Fix.** It notes that only after the takeover.

**Test.** `Restarts.UnderAClockThatIsAheadLeaveNoBeliefThatOthersReachTheStore`, which failed without the fix once it tried 20 seeds. With one seed it had passed, as the order of two messages decides.

The script and its control exit 0.
