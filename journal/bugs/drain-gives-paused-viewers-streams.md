# A drain gave each paused viewer a stream, and so filled every slot

**State:** fixed

**Cost:** a paused viewer on a draining edge is told `edge_stalled`, and makes one request more

An independent tester (a model) drained an edge with 20 playing and 140 paused web players. Within 2 s all 120 slots were taken, the reserve too. Eight viewers of another edge froze for over 22 s, and 22 of 23 newcomers were refused. A restart or a sickness did the same.

**Cause.** A paused player waits with an hour's patience, and is promised no slot. A draining edge ended everyone's patience, which opened a stream as owed demand. The player then kept that stream until its buffer was full.

**Fix.** Only those who were promised a slot take it. The others ask again elsewhere, as at a severed edge. In the tester's script the streams now go from 20 to 42 and back, nobody is refused and nobody freezes.

**Test.** `Failure.ADrainGivesAStreamOnlyToThoseWhoWerePromisedOne` fails without the fix.
