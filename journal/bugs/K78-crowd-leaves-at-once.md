# A crowd that left at once cost those who stayed the rate

**State:** open
**Cost:** none

A whole night found it: 59,000 stops a second gave [3,191 violations](../the-end-of-a-run.md). The players shared the cluster's 32 cores, and together they filled them for 1.5 s.

**Tried.** In simulation the players have processors of their own. A class that fills two edges until they refuse then leaves in one instant, and nobody who stays is harmed.
The simulation prices messages, but not the kernel's closing of sockets. So it does not show that real edges would hold, and the real burst was not run with the players on other machines.

**Test.** `Departures.AClassThatFillsTheEdgesAndLeavesAtOnceHarmsNobodyWhoStays`, which passes. No test shows the bug.
