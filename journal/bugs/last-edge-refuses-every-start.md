# The last edge left refused every start once

**State:** partly fixed
**Cost:** on an edge that is really cut off and holds a viewer who came back, a start at a chosen frame plays unsaved until it is handed over

An independent tester (a model) showed it. With the other edges, the director and the store's quorum dead, starts took up to 1.4 s.

**Cause.** [An edge that hears nobody counts as severed](cut-off-pair-sends-viewers-back.md). It sent each newcomer to try the others, however many had come back.

**Fix.** While it holds a viewer whose last request was such a return, it serves a start at a chosen frame at once. So do the last zone's edges.

**Test.** `Zones.TheLastOneRefusesNoStartOnceViewersHaveComeBack`.

**Left.** With no such viewer, a start is still refused once. Victims still try the dead edges, and stand still for up to 2.7 s. Handovers to those are still offered.
The edge cannot tell their death from its own cut, and in a cut a victim who stayed would go back.
`KnownBug.TheLastZoneRefusesItsFirstNewcomerOnce` shows the refusal, and [another page](severed-or-alone.md) has what could be tried.
