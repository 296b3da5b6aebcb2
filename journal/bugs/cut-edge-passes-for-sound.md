# An edge that was cut off for under a second passed for sound

**State:** fixed
**Cost:** with no quorum, a student's own outage still sends them back if their edge has just lost every stream server

Seeds 571, 1751 and 3931 found it. It came with [the fix for a student's own outage](K8-own-outage-sends-back.md). With no quorum, victims of a brief cut went on past their acknowledged positions.

**Causes.** In 571, a deaf edge had lost every stream server, but its witnesses' answers were never late enough to count as trouble.
In the other two, the edge said "sound" as a cut of its sending began, and that answer arrived after the cut: at a witness in 1751, and at the player in 3931.

**Fix.** Losing every stream server is trouble too. A witness believes only a prompt answer, and both players only one to a save that they sent after the silence.

**Tests.** Those seeds, and "but not in an answer that the silence has held up" in `tests/scenarios/places.txt`. All failed without the fix.
