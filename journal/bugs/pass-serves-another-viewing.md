# A pass is good for any viewing of that student and lecture

**State:** fixed on one edge. [Across edges](K31-one-pass-takes-reserve-on-each-edge.md) it was mended later

**Cost:** A player that dials the same edge again, and does not number its requests upward, is a newcomer there until its old connection has gone

Found by an independent tester (a model). A playing student's second connection, with another `viewing` and the first one's pass, got a slot from the reserve. That worked 15 times on each edge.

**Cause.** Nothing counted a pass's uses. Signing the viewing would gain nothing, as the student can name the first one again, and would void every pass between old and new edges.

**Fix.** An edge lets a pass hold one place. It knows a pass through its renewals by the time of the first admission. A later request of the same viewing takes the place over, and the old connection is detached. Anything else is new demand.
Letting the last to arrive win would have been simpler. But a withdrawn dial that is held up, or a hedge that a proxy sends to the same edge, would then end the connection that an honest player is using.

**What is left.** Each further edge gives one more stream. It would have to know that the first edge still serves the viewer, and its being out of reach is just the case that a pass is for.
A count in the store or the director would make victims depend on a quorum or on that node, which they must not. A count on each stream server would bound it by servers instead of edges, which is no better. Neither was built.
Honouring a pass elsewhere only once its edge has left the map was tried in the simulator. Victims ask before the map changes, and with no director it never does. Five scenarios of a full cluster failed, and 13 of 20 shortage seeds.

**Test.** The four tests of `ShowingAPassAgain` fail without the fix. The first draft took the pass from a connection that was being fed, which then earned a new one: `ToLoseItEarnsNoSecondOne` shows that.
