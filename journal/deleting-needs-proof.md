# Deleting needs proof

**Problem.** The studio deleted by one machine's date, by one read's "not found", and by old notes of removal. An independent tester (a model) lost a lecture, an original or figures in each way.

## When is a week over?

| Option | Why not |
|---|---|
| Compare the removal's date with a [paced clock](paced-clock.md) | The date may be a slow clock's, or come from a backup, and then is old at once |
| Ask other studios, or the director | A cluster may have one machine, and so one clock |
| A paced clock for each studio, by its name | A studio that is replaced every few days would never delete |
| Count in memory | The same, for restarts |

These were reasoned about, not built. `Waits` is what was built: one object in the library notes when a sweep first saw each thing, and holds one paced clock for all studios.
Every write passes its writer's wall clock through that clock, so several wall clocks act as one that jumps. Studios count the same seconds, so the highest count holds, not the sum.
A thing's name has its state and the library's generation in it, so any change or restore begins a new wait. Nothing is due until a conditional write has shown that the count was the latest.

The undo no longer looks at a clock. It works until the sweep marks the lecture, by a conditional write.

**Cost.** Time for which no studio ran delays deletions. A studio writes one small object a minute while anything waits, and one for each sweep while an upload grows.
A test can no longer age a library with a false date, so the sweep takes its clocks as an argument.

## What is left over?

A sweep for originals that no lecture names was rejected, as a half-restored library looks just like that. A deletion is recorded first, in `deletions/ID`, and the command and the studio
finish it with the same code. The record alone is no proof, as the lecture may have been put back: the lecture must also be gone, with a note of its removal, and no other may name the original.
A description that cannot be read may name any original, so all wait for it.
