# With no quorum, a student's own outage sent them back

**State:** partly fixed
**Cost:** optional fields in `play`, `unsaved` and the answers of witnesses

An independent tester (a model) showed it. Two seconds without Wi-Fi cost all that they had watched since the store failed.

**Cause.** Silence counted as a failure unless the silent edge itself excused it.

**Fix.** `recover` names the silent edge, and the successor asks it while the save runs. An edge is sound if for 4 s it has neither stalled nor lost all its witnesses. Its viewer then goes on. An edge that speaks again says the same of itself.

**Test.** `Witnessing.FindsOutWhetherASilentEdgeHasFailed`, and "a silence sends nobody back if the successor finds the edge sound" in `tests/scenarios/places.txt`, which both players run.

**A collapsed link.** When one edge of three had its link fall to 15%, about 50 of its 100 viewers went back in the simulation. Three do now that a successor [waits for the edge's answer](own-outage-still-sends-back.md), and takes a late one.
In that run the director gives the edge up as silent. Counting an edge as sound although its own witnesses' answers are late was tried, and left the same three.
An edge whose words get through to nobody in time cannot be told from one that is cut off, and for that promise 4 demands going back. `KnownBug.AnEdgeWhoseLinkCollapsesIsTakenForCutOff` shows it.

**An edge that only students cannot reach** looks sound, so its viewers go on unsaved, and repeat nothing. A tester (a model) showed that with a firewall that rejects them, whose viewers had gone back until a close was asked about too.
No edge can tell it from the outage of those students' own network. A player could, by dialling the old edge again once a successor has answered. That was not built.
`KnownBug.TheViewersOfAnEdgeThatOnlyStudentsCannotReachGoOnUnsaved` shows it.
