# A player took back the place that it had saved for an interruption

**State:** fixed
**Cost:** none

Seed 305122 found it. A viewer was handed to an edge that had gone deaf. It spoke again with `interrupted`, and then sent the frames that it held. The viewer went on from frame 258 with 255 acknowledged.

**Cause.** The player saved the first missing frame, 271, as it should. The held frames ended a silence, so it then saved the screen's place, 255, which replaced that. The new stream's frames found it unsaved, and the screen stopped once more.

**Fix.** In both players, held frames leave a later place that is being saved as it is.

**Test.** The scenario "held frames that end a silence do not take back the place of an interruption".
