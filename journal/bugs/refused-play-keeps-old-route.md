# A play that was refused tries again with its old route

**State:** fixed
**Cost:** none

Seeds 4721, 5871 and 481 found it, each with two edges. Plays reached no edge, or were refused after 898 ms, while one edge served. No frame or place was wrong.

**Cause.** From the records and the code, not from a trace of the route. Each play had been refused with `no_quorum`, and one edge froze or died around its next try.
In 4721 and 5871 the viewer had been asking since the other edge was draining. In 481 that edge had been frozen earlier.
`Requester` fetches a new route only after a round runs out of edges, and a refusal ends the round before that. The C++ player [used to fetch one at each request](../dialling.md).

**Fix.** A player that has no edge fetches its route anew after any refusal. The web player does so at most every 4 s, after its first three.

**Tests.** `Requests.ARefusedPlayAsksAgainByANewRoute`, which failed before, and "a start that is being refused keeps its route fresh" in `web/test/session.test.ts`.
