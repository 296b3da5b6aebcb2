# A backlog outlasts the shedding, and saves are late

**State:** open
**Cost:** On a link that is slower than stated, an edge's saves can fail for up to 10 s

`Overstated.ShedsTheNewestAndThenRefusesNewcomers` found it. Two edges shed, and the third took their viewers until it had 156 on a link for 100.
It shed too, but kept 95, and 0.5 s of its 1.2 s of backlog. That stayed for 10 s, and saves that waited behind it failed.

**Causes.**

1. The edge takes the best of all its looks after the first second for what fits. Long messages make single looks err by 5%, so it found 113.
2. It postpones its streams by the backlog that it has measured, which was 0.85 s. That leaves out what piled up before the trouble was plain.

**What failed.** For the first we took the first second's measure or the last, whichever is more. That gave 108, but 5 of 24 shifts still failed, against 6 before.

For the second we added the age of the links' oldest unacknowledged messages: 4 of 24 still failed. The median link gave 0.65 s.
Counting the bytes that are undelivered should do better, and was not tried.

Those runs let every quiet link between nodes pass an odd full packet through a simulated backlog, as TCP should. The model now allows that for an edge's orders alone, and the test fails under 5 of 18 shifts, though not with its own seed. With no such rule it fails under 15 of 18, as the edge loses its servers, and it did under 6 before long messages.
With the wider rule, `Shortage.ALoneEdgeWhoseLinkCollapsesShedsUntilTheRestFit` failed under 8 of 8 shifts, and otherwise under none: 15 s after the collapse, players were still dialling anew. That is not traced, and may well hold on a real link.

**Test.** The same. `CONVOY_SIMULATION_SHIFT=2` showed it.
