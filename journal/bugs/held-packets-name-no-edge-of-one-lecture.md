# An edge whose packets are held keeps its viewers, if they watch one lecture

**State:** partly fixed
**Cost:** an edge asks for the address of 64 of its viewers each second

An independent tester (a model) let 120 students watch one lecture, and dropped their edge's packets for 450 to 700 ms about every 3 s. It was never named.

**Cause.** One class may sit behind one Wi-Fi, so a silence counted only if it took in eight lectures.

**Fix.** Eight networks do as well, as in a premiere that students watch at home. That has been tried only in unit tests.

**Still open.** The tester's students all share one /16, and no other edge has a viewer. Nothing that the cluster can see then tells the edge's network from the campus's, so the tester's case still fails.
Only a trial can: hand some of the viewers to another edge at the first silence, and judge by whether they fall silent there too. The director must then keep its bands from bringing them back. That was not built.

**Tests.** `Silences.AreTheNodesOwnIfItsOneLectureIsWatchedFromManyNetworks`. `KnownBug.AnEdgeKeepsOneCampussClassThoughItsPacketsAreHeld` shows the rest.
