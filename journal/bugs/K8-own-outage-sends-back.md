# With no quorum, a student's own outage sent them back

**State:** partly fixed
**Cost:** optional fields in `play`, `unsaved` and the answers of witnesses. With no quorum, a stalled screen waits one handshake more after its own connection was reset, and 0.7 s at most

An independent tester (a model) showed it. Two seconds without Wi-Fi cost all that they had watched since the store failed.

**Cause.** Silence counted as a failure unless the silent edge itself excused it.

**Fix.** `recover` names the silent edge, and the successor asks it while the save runs. An edge is sound if for 4 s it has neither stalled nor lost all its witnesses. Its viewer then goes on. An edge that speaks again says the same of itself.

**Test.** `Witnessing.FindsOutWhetherASilentEdgeHasFailed`, and "a silence sends nobody back if the successor finds the edge sound" in `tests/scenarios/places.txt`, which both players run.

**A collapsed link.** When one edge of three had its link fall to 15%, about 50 of its 100 viewers went back in the simulation. Three did once a successor [waited for the edge's answer](own-outage-still-sends-back.md), and took a late one.
We blamed those on answers that reach nobody in time, and were wrong. Each of the successor's four ways to a bad verdict was turned into "sound" in turn. Only one mattered: the director had given the edge up as silent, and successors then stopped asking it.
A witness that leaves the map now stays one while its link is open and no answer is overdue. A dead or frozen edge is dropped as before.
In 20 runs, with links of 5 to 25%, three or four edges and two moments of losing the quorum, 34 viewers went back before and none after. `AnEdgeWhoseLinkCollapses.IsNotTakenForCutOff` holds one of them.
What is left is a limit. An edge that answers no successor within 750 ms cannot be told from one that is cut off. Nor is one asked that the director gave up before it had become that successor's witness, as can happen where [not every edge asks every other](../severed-zones.md#the-design).

**An edge that rejects only students** looks sound, so its viewers went on unsaved. A tester (a model) showed that with a firewall, whose viewers had gone back until a close was asked about too.
No edge can tell it from the outage of those students' own network, but a player can. When a successor with no quorum calls a closed edge sound, both players now dial that edge once more.
The successor has just been heard, so a rejection is not the student's own trouble, and they go back. Each goes to their own acknowledged position, as the successor has let them all go on.
`TheVictimsOfAnEdge.GoBackInTimeIfItRejectsOnlyStudents` and "but an edge that then rejects the player" in `tests/scenarios/places.txt` hold it.
The first attempt passed both, and changed nothing on real processes. There the firewall meets the edge's frames first, so the player hears a silence, and the reset only answers its beat. That close counts too now.
The second left 8 of 10, as it sent back only screens that had stalled, and these had a moment's video left. It now goes by the place that was to be saved, as an edge does.
A student whose own network fails again during that one dial, and rejects it, goes back wrongly.

**An edge that silently drops only students' packets** still looks sound. Its viewers go on unsaved, and repeat nothing.
A dial that gets no answer proves too little: after a whole class's outage, a sound edge that greets thousands is as silent, and would send them all back.
`KnownBug.TheViewersOfAnEdgeThatOnlyStudentsCannotReachGoOnUnsaved` shows it.
