# A paused viewer left an edge that stalled for 0.6 s

**State:** fixed
**Cost:** none

The audit's `stalls` showed it once, in [the last check of 0.5.0](../last-check-0.5.0.md).

**Cause.** A player allows 0.7 s from when the next message is due, and after frames that is when the next frames are. A pause ended the stream, and asked for a later one with patience, but the old frames were still awaited.
A message that came just before their time, such as the pause's `saved`, left almost no allowance for the next beat.

It was traced in the simulation, where 60 viewers pause around a stall of 600 ms. In 17 of 28 runs some dialled another edge.

**Wrong guesses.** That page blames the age of the last beat. A scenario built on that passed, as its viewer had had no frames just before.

**Fix.** In both players, an admission ends the wait for the old run's frames.

**Test.** "a paused viewer who waits for a stream outlasts a stall, whatever was due before the pause" in `tests/scenarios/failures.txt`, which both players run.
