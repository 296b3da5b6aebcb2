# Draining an edge under a class on slides breaks the rate for good

**State:** open
**Cost:** none

An independent tester (a model) found it, and wrote this account. No fix has been tried.

**Trigger** 42 students start a lecture of detailed slides (key frames of 140 kB) together. Two edges of 100 Mbit/s, truly stated, share them. `convoy drain edge-2`.

**Expected** A drain breaks no run: edge-1 ends with only 54% of its room booked.

**Got** 41 to 48 violations of the rate at the socket, from the drain to the end of the run.

**Runs** 3 of 3. With no drain there is none.

**Cause** (by reading) Each edge admits as many viewers in step as 265 ms of key frames allow. `Admission::bursts_fit` (`roles/edge/admission.cpp`) skips that check for a handover, which keeps its exact schedule. So both halves' key frames fall due together, and take 500 ms. `review_class` then holds both streams steady, so they never drift apart.

**How ordinary** A rolling restart during a premiere. A kill gave 20. Unlike K57, playing viewers suffer.

**Test.** `tests/open_bugs/core/drain-stacks-key-frames`, which is expected to fail.
