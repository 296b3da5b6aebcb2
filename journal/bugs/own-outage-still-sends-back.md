# With no quorum, a student's own outage sent them back if it closed their connection

**State:** fixed
**Cost:** with no quorum, the victims of a killed edge wait up to 0.6 s longer before they go back

An independent tester (a model) found it. Three of five replicas were dead, and a router reset its students' connections for 2 s. They went back 12 s, which was all that they had watched since their last acknowledged save.

**Cause.** The players took a close for a sure failure. `recover` named no edge, so nobody asked whether the old one was sound.

**Fix.** `recover` names the edge after a close too. A witness's last word would clear an edge that has just been killed, so only the answer to a question that left after the request counts.
Until there is one, or the edge has owed it for 750 ms, the successor tries the save again and says nothing.

**What failed.** At first every loss of a handover's old connection named that edge. When it had said `interrupted`, it was rightly found sound, and the victims of its stream server went on unsaved. Two of 200 seeds showed it. An edge that has spoken is not named.

**Tests.** `Blame.AResetOfTheStudentsOwnConnectionsSendsNobodyBack`, and "nor does a close" in `tests/scenarios/places.txt`, which both players run.
`TheVictimsOfAnEdge.GoBackInTimeThoughItWasSoundAMomentAgo` and `Blame.AnEdgeThatRestartsAtOnceHasStillFailed` hold the other side.
