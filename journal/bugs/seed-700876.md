# A first frame after 563 ms

**State:** open
**Cost:** none

Found by seed 700876 of the simulation, at 3915fcf.

An edge that was cut off from a stream server admitted a play after 261 ms, over TLS at an 80 ms round
trip. It then said `interrupted` and `edge_stalled` before any frame. The second edge answered 244 ms
later, so the two connections in a row took more than the 500 ms promised. No fix was tried, and
no test shows it in the C++ player.
