# A replica that wakes from a freeze can bring back replaced places

**State:** open

**Cost:** none yet

Found by an independent tester (a model), in random visits to a real cluster. Two replicas of five were frozen for 2 s, while a student's viewings continued from each other through two edges.
Just after they woke, the places that had been continued from were offered again, in reverse order. Where that made more than four, later ones were pushed out. The first place was right each time.

It needs saves of two viewings of one lecture within the freeze. The manual lists such a delayed save as a cause of a wrong order, but did not say that it can push out another place.

**Likely cause**, from reading the code. A woken replica takes each edge's waiting saves in turn, and so not in the order in which they were made. It dates a playing save after every row that it holds.
The merge keeps the later time, and a mark hides only an earlier row.

**Not fixed.** That dating is what orders saves under wrong clocks. [One write can misorder places](one-write-can-misorder-places.md) for the same reason: each replica decides alone.
