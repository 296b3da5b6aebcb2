# Twelve viewers had 7.6% too many frames

**State:** open
**Cost:** none

Found by seed 719281 of the simulation, at 3915fcf.

Victims of one edge recovered on a second, which was then cut off for 1.2 s. When it came back it
sent a burst of 25 frames and let them go with `edge_stalled`, and a third edge went on from the end of
the burst at once. The likely cause, not confirmed, is that the third edge knows nothing of the burst.
No fix was tried, and no test shows it.
