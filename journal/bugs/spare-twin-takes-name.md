# After a change of director, a spare twin took the name of a working edge

**State:** fixed
**Cost:** a new field in a node's hello

An independent tester (a model) found it, in trying [a fix](turned-away-late-still-serves.md), which made losing the name a drain. Both processes raced for it at the new director.

**Cause.** The name went to the first hello of each term.

**Fix.** A process says that it has been turned away. It then gets the name only when the director no longer expects its holder.

**Test.** `Restarts.OfTheDirectorGiveNoNameToAProcessThatWasTurnedAway`, which failed without the fix.

The script now gives no result, as the twin never wins the race. Its control exits 0.
