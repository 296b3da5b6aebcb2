# Draining an edge under a class on slides breaks the rate for good

**State:** fixed, but for the window that holds the move
**Cost:** A stream that is moved merges with no other for 10 s

An independent tester (a model) found it, and wrote this account.

**Trigger** 42 students start a lecture of detailed slides (key frames of 140 kB) together. Two edges of 100 Mbit/s, truly stated, share them. `convoy drain edge-2`.

**Expected** A drain breaks no run: edge-1 ends with only 54% of its room booked.

**Got** 41 to 48 violations of the rate at the socket, from the drain to the end of the run.

**Runs** 3 of 3. With no drain there is none.

**Cause** (by reading) Each edge admits as many viewers in step as 265 ms of key frames allow. `Admission::bursts_fit` (`roles/edge/admission/admission.cpp`) skips that check for a handover, which keeps its exact schedule. So both halves' key frames fall due together, and take 500 ms. `review_class` then holds both streams steady, so they never drift apart.

**How ordinary** A rolling restart during a premiere. A kill gave 20. Unlike K57, playing viewers suffer.

**Fix.** For 10 s after a handover or a recovery, `KeyFrameSpacer` looks for key frames that queue for longer than the covered delay. It moves the first streams of that queue forward and the last ones back, by 132 ms at most.
Drifting apart would take over 10 s, and moving only the newcomers would delay them as much as the queue did.
The first draft looked all the time, and moved streams that had spent their margin on drifting: `AClassSwitchesUpOnlyAsFarAsItsKeyFramesFit` failed. The second gave the first streams small messages, and with those another drift, so the halves met again.

**What is left.** The last few in a queue can lose the rate in the one window that holds the move. The tester's script now passes with 1 violation, where it had 41 to 48. Three full classes at one moment are not parted wholly.

A handover keeps its schedule, so until the streams have moved the last key frame waits for both classes', which is about a whole window's margin. Moving faster spends the same margin.
Only parting the classes before the handover would avoid both, and the old edge does not know the new one's moments. That was not built.

**Test.** `KeyFrames.OfAClassThatIsHandedOverInStepWithAnother…`. What is left has none.
