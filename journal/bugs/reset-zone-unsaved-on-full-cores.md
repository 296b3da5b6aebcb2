# On full cores, a zone whose links are reset can stay unsaved

**State:** open, and not traced

**Cost:** saves wait until the cut ends

An independent tester (a model) saw it twice in 15 runs of the script for [K51](K51-reset-zone-stays-unsaved.md), both at 5d30f335. The director's zone is cut off for 25 s.
Of its 35 viewers, 35 and 16 had no save acknowledged for 15 s, and the slowest waited for the whole cut. In the other runs the slowest waited 4.4 to 5.2 s.

**Cause.** Unknown. In the first run ten clusters shared five cores, and no logs were kept. In the second, six shared two.
There the director gave up no node, and the zone's three edges all began to send their viewers away, so it was not K51's cause.
The script plays all 60 viewers in one process, which may have been too late to take the offers. That is a guess.

**Test.** None shows it.
