# A distant seek is late if the present edge wins it and is cut off before the first frame

**State:** fixed
**Cost:** none

Seed 800194 found it at c475f0f. A seek took 603 ms, at a round trip of 80 ms with TLS.

**Cause.** The player dialled the route's owner, and after 150 ms also asked its present edge. That edge's `admitted` came at 235 ms, and ended the other tries just before the first handshake was over. The edge was cut off within a millisecond, before its first frame arrived. The player waited 124 ms for that frame, and needed 245 ms for a new connection.

`Feed::awaits_proof` keeps the rivals until a first frame, but not when the present edge admits.

**Fix.** Both players hold back the present edge's admission too. We had thought that this needs a new state, but a message that is held is no different from one that is still on its way.

**Tests.** `ALateAdmission.ASeekIsOnTimeIfThePresentEdgeWinsItAndIsCutOff`, and the scenario "the present edge's late admission ends no rival until its first frame".
