# Tests and arguments that changed with the fixes for room, zones and pauses

Reviewers (models) who wrote none of them read each. These are their objections that still stand. The other changed tests were found as strict as before.

| What | Objection |
|---|---|
| The two tests of a flood of seeks | They run with no link to lend. With lending, nothing bounds a flood's bytes |
| The young node's test | The 3 s of refusals that remain have no expected failure |
| The collapsed edges' test | Its bound of 300 late cut-offs was set after 47 were seen |
| `test_viewings.py` | It reads no figures during filing |
| The replaced tests of pauses in an outage | They hid [a regression](bugs/closed-pause-goes-second.md), which now has its own. Neither model of ownership covers the order of pauses by age |
| A replica's orderly stop | By reading: after `replace --accept-loss` removes an isolated heir, that heir and an old disk could serve the old layout |
| [K68](bugs/K68-upgrade-stops-saving.md), [severed zones](bugs/severed-or-alone.md), [K15](bugs/K15-own-outage-revives-old-place.md), [the retried pause](bugs/retried-pause-revives-place.md), [Watched](bugs/look-up-removes-watched.md) and [the reset connection](bugs/own-outage-still-sends-back.md) | Each gives a reason to wait, and is neither an attempt nor a proof |
