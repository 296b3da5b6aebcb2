# While a lecture showed a still slide, an edge overbooked its stated link

**State:** fixed

**Cost:** A link admits by each lecture's busiest 10 s, so fewer viewers of mostly still lectures

Found by an independent tester (a model). A link for 22 viewers admitted 75. When the picture moved, all lost the rate and about 50 were let go.

**Cause.** Viewers were booked by their busiest 10 s, but `Capacity::calibrate` lowered the price of a byte to what had lately been sent.

**Fix.** A byte never costs less than on the list, on edges and stream servers. The processor's price still follows what is measured, as machines differ. A slide lowers that too, by the part that goes to bytes.

**Test.** `Room.TakesAStillSlideForNoWiderLink` fails without the fix. The script exits 0.
