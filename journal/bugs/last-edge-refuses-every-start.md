# The last edge left refused every start once

**State:** fixed
**Cost:** on a single edge that is really cut off, with a stream server, a start at a chosen frame plays unsaved until it is handed over

An independent tester (a model) showed it. With the other edges, the director and the store's quorum dead, starts took up to 1.4 s.

**Cause.** [An edge that hears nobody counts as severed](cut-off-pair-sends-viewers-back.md). It sent each newcomer to try the others, however many had come back.

**Fix.** Such an edge serves a start at a chosen frame at once, and offers it a handover afterwards. The last zone's edges do so only while they hold a viewer who has tried the others and come back.

**What failed.** Serving at once in a severed zone too. Newcomers then keep landing where nothing is saved, and `SeveredZone.HandsItsViewersToThoseThatCanSave` failed. [A zone's first refusal](severed-or-alone.md) therefore stays.

**Tests.** `TheLastEdge.StartsNewcomersOnTime` and `Zones.TheLastOneRefusesNoStartOnceViewersHaveComeBack`.

**By design.** Victims still try the dead edges first, which took up to 2.7 s of their 3 s. The edge cannot tell their death from its own cut, and in a cut a victim who stayed would go back.
