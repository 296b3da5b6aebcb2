# A place that was pushed out can return, and push out a later one

**State:** open

**Cost:** none yet

Found by an independent tester (a model), in random visits to a real cluster. It needs five viewings of one lecture that are no glances, none of which continued from another, in several browsers.

| Step | The places, by browser |
|---|---|
| Five viewings, in browsers A, B, A, C and D | D, C, A2, B. A1 is pushed out |
| C continues from A2 | C2, D, B, A1 |

C's first place is no longer offered, although this viewing was to replace only the one from which it continued. A press in one of two playing tabs can swap places likewise. So can a restore into a new store, as the place that a second tab saved last is then no longer spared.
The first place is right, four are offered, and `export` still shows the other under `not_offered`.

**Cause.** What to offer is decided on reading, among all rows, and a row that is pushed out stays until the cap takes it. When a place moves to another browser, another browser has the most.

**Not fixed.** A save could leave a mark for each place that it pushes out. But a replica that lags would then mark another, and the merge would hide both. That needs the model first.
Giving the new row the browser of its source would keep the choice, but then one browser's reloads could push out another's place.
