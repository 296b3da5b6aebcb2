# A crash made a paused tab bring back its replaced place

**State:** fixed
**Cost:** a paused viewer leaves an interrupted stream, and asks anew for any video that it lacks

An independent tester (a model) showed it. That pushed out the oldest of four acknowledged places.

**Cause.** Every victim saved, even one whose pause was acknowledged long ago.

**Fix.** The saver ignores the same place again within one pause, whoever asks. An interrupted viewer with nothing to save halts, so that its companions do not wait for it.

**Test.** "a pause that is saved is not saved again when its edge dies" and "nor when its stream server does" in `tests/scenarios/places.txt`, which both players run.
