# K15: an edge's death on a stated link harms the survivors' viewers

**State:** open

**Cost:** none

Found by the overload benchmark. `edge-link-stated-kill` with 128-byte frames had 50 to 105 rate violations.

**Cause.** Not traced. In one earlier run, the victims' handshakes overflowed a survivor's queue.

**Fix.** None tried. One run after [the new judgement of links](longer-route-closes-edge.md) had 5 rate violations and 158 late starts, on six cores of a busy machine. I did not run 3915fcf beside it, so the late starts may be new.

**Test.** None shows it: the simulated link loses nothing, and `Measured.KeepsRoomForTheVictimsOfEitherRole` passes.
