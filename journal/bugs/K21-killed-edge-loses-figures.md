# A killed edge loses its notes on viewings

**State:** a limit
**Cost:** none

An independent tester (a model) found it, and wrote this account. No fix has been tried.

**Trigger.** Six students watch, and their saves are acknowledged. The edge is killed, and restarted.

**Expected.** They count.

**Got.** The teacher's figure never rises.

**Runs.** 3 of 3. The control passes: there is no kill.

**Cause.** Notes stay in memory for up to 10 s (docs/studio.md).

**How ordinary.** One crash.

**Why it stays.** Nobody is told that a note is kept. To keep it through a crash, each save would have to wait for a studio, or for a write of the store, and
[both designs were turned down](../viewings.md#where-it-is-kept). The error of 8% in "left" is [not in the figures](../viewings.md#agreement-and-cost).

**Test.** `tests/open_bugs/cluster/K21-killed-edge-loses-figures`, which is expected to fail.
