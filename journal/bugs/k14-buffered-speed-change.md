# K14: screens stall when buffers hide demand that has no slot

**State:** fixed

**Cost:** A resume, seek or change of speed that plays from the buffer and needs a further stream waits for the edge's answer: a round trip or a handshake, and 420 ms at most. Near the limit, each opens a stream for a moment. While no stream server is in reach, such an action is refused. The protocol has a new field, `book`

Found by the overload seeds, and on real processes by an independent tester (a model). In a cluster that is short of slots, classes pause and go on from their buffers at double speed. When the buffers run out they are let go.

**Cause.** The player showed the action from its buffer, and only then asked for frames. That request was owed, though it needed more than the viewer had.

**Fix.** Both players ask first, with `book`, and a refusal is the action's. The edge promises a slot if a stream will pass, a promise covers it, or there are plenty. Otherwise it opens a stream as new demand and closes it again, as only a server knows.

Seeds on a server of 10 slots then showed four more leaks, all mended:

| Leak | Now |
|---|---|
| One who gave up a stream with a buffer over 60% full asked for nothing, and lost the slot | They ask at once |
| A full buffer withdrew its own booking | It halts only frames |
| A slot was free between a halt and the next request, and until the next count of promises | It is kept for up to 500 ms, and a promise counts at once |
| A deserted stream's waiters each needed a slot | It runs on for them while slots are short |

We expected the last two to end the failures, and they changed nothing that we could measure: 14 of 4,210 seeds failed before them, and 7 of 1,381 after. In most of those, sleeping devices
had come back as victims and taken the reserve of one slot. Without such devices 2 of 4,000 failed, before the second leak was mended. One of the two was that leak.

**What still needs the reserve,** because no action can be refused for it: a fast shared stream that fills a buffer, and [a seek that is admitted after the viewer has overtaken it](overtaken-seek-loses-stream.md). A reserve of one slot can be too little for those.

**Test.** `Overload.AResumeFromTheBufferIsRefusedIfItWouldHaveNoSlot` was the expected failure. `Admitting` and `tests/scenarios/refusals.txt` have the parts. One seed in 100 runs on 10 slots again. The script and its control exit 0.
