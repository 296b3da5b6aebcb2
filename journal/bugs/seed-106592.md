# A new run was braked by the last one's holds

**State:** fixed
**Cost:** none

Found by seed 106592 of the simulation, at 5b8c30e.

With no quorum, a victim changed speed just as the edge sent `rewound`. The new run then had gaps of up to 750 ms for 10 s, and in one of them the screen stalled on an unsaved place.

**Cause.** The player answered `rewound` with its holds, which reached the edge after its own request had begun a new run. They named frames near 0, and so held every frame.

**Fix.** Neither player sends holds at `rewound` while that edge owes it an answer. The edge steps its own brake back anyway.

**Test.** "A rewind that crosses a seek sends no holds", in `tests/scenarios/rate.txt`.
