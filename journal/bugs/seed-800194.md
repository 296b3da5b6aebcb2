# A distant seek is late if the present edge wins it and is cut off before the first frame

**State:** open
**Cost:** none

Seed 800194 found it at c475f0f. A seek took 603 ms, at a round trip of 80 ms with TLS.

**Cause.** The player dialled the route's owner, and after 150 ms also asked its present edge. That edge's `admitted` came at 235 ms, and ended the other tries just before the first handshake was over. The edge was cut off within a millisecond, before its first frame arrived. The player waited 124 ms for that frame, and needed 245 ms for a new connection.

`Feed::awaits_proof` keeps the rivals until a first frame, but not when the present edge admits.

**Fix.** None was tried. The present edge's admission has already ended the old frames, so holding it back needs a new state in both players. The cut must fall between two messages that leave together.

**Test.** `KnownBugOfALateAdmission.ASeekIsLateIfThePresentEdgeWinsItAndIsCutOff` is expected to fail.
