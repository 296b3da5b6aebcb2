# A switch of rendition began at a frame that had been sent

**State:** fixed

**Cost:** A switch no longer shares an opening stream with a start, or with a switch from another stream

Found by an independent tester (a model). About a third of 480 switches repeated one to five frames.

**Cause.** The frame was fixed when the request arrived, but the old stream went on until the new one ran.

**Fix.** The frame is settled again when the answer is given. The new stream skips to it, and the frames that it passes become lead-in, from the last key frame. A switch that meets the lecture's end gets `admitted` and `ended`.

**Test.** `Renditions.ASwitchRepeatsNoFrameHoweverLongItTakes` and `ASwitchAtTheEndRepeatsNoFrame`. Both failed before the fix. The script and its control exit 0.

Halting the old stream at the request's frame was rejected on paper: a refused switch must leave it playing with no gap. My first version let switches from different streams meet, so the later one had to open a second stream and missed its deadline. The test first put the servers up to 240 ms away, where an edge suspects them and refuses; it now stops at 110 ms, and was seen to fail in that form too.

A lead said that `ended` came up to 900 ms late beside a braked companion. It did: `Companions.TheEndIsToldAtOnceThoughAnotherIsBraked` failed. Each member is now told when they have had the last frame.
