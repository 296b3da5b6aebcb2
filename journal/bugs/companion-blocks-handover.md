# One student's `due_in_ms` kept every companion from being handed over

**State:** fixed

**Cost:** Companions whose times differ by over 40 ms get separate streams, which merge later

Found by an independent tester (a model). One player asked the new edge for the frame in 5 s. The honest one was put on that stream, and had to decline every offer.

**Cause.** Handovers met by frame and old stream alone, and the first to ask set the time.

**Fix.** The time is part of the meeting. A handover joins only a stream that starts within 40 ms of its own wish.

**Test.** `Companions.AHandoverStartsAtItsOwnTimeWhateverAnotherAskedFor`. It failed before the fix. The script and its control exit 0.
