# "Continue" was refused when the replicas paused for 330 ms

**State:** fixed
**Cost:** in a real outage, more reads, and the refusal comes after up to 470 ms

An independent tester (a model) showed it. The first frame then took 2 to 4 s.

**Cause.** The players took one edge's timeout of 300 ms as final.

**Fix.** They ask that edge once more, and hear out its rivals, until the action is due.

**Test.** "a saved position that could not be read is asked for again within the start promise" in `tests/scenarios/places.txt`, which both players run.

**Left.** A pause of over about 400 ms must be refused: the start promise demands an answer, and a guess could lose a place.
