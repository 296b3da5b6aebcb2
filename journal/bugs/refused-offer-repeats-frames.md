# After a refused offer, the screen repeated frames

**State:** fixed
**Cost:** none

An independent tester (a model) found it. A student on a shared stream took the offer of another place, and no slot was free. The old video went on, but repeated one frame, or about 70 after a recent rewind.
It came with [handing the stream back](taking-offer-in-full-cluster-stops-lecture.md), whose tests had no painter.

**Cause.** The painter had followed the refused viewing. Back at the old one, it began that one's run again.

**Fix.** A viewing that takes its feed back begins a new run where it stands.

**Test.** In `web/test/places.test.ts`, "the screen then goes on with the next frame".
