# Play just after a paused seek can leave the first 10 s short of frames

**State:** open
**Cost:** the rate on the screen, for one window

An independent tester (a model) saw it once in the web player, in [about 70 runs](../promises-checked.md). A paused viewer sought, and pressed Play 14 ms later.
The first picture came 11 ms after that, and the next about 290 ms later. Those 10 s had 235 frames, where 238 are promised.

**Cause**, by reading. The paused seek's picture had arrived, and was painted only after Play, so it began the run. The playhead then waited for its cushion, and went on to run up to 4% slow, as if the run began after that wait.
It needs Play to fall between that picture's arrival and its painting, which is one refresh of the display plus the decoding.

**A cure to try.** Count that wait against the screen's allowance, as a stall is.

**Test.** None.
