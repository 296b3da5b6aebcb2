# Victims went back at a severed edge, though the store had its quorum

**State:** fixed while the player knows of a working edge that reaches the store

**Cost:** a victim dials an edge that has just failed it before it asks a draining one again, and waits 150 ms and a handshake for it. A `draining` edge is asked last for 5 s

Seeds found it: 91021157, five of 20,064 later ones, and 9704787 and 9702377 of 17,869 more. A severed edge [cannot tell a cut from the others' death](severed-or-alone.md).
So it refuses a victim once, and takes a second request to mean that the player has found nothing better. It then answers `no_quorum`, and sends the viewer back.

**Cause.** The second request did not mean that.

| Seeds | Why a sound edge was not asked |
|---|---|
| 9704787, 9702377 | The victims' own edge had woken from a freeze, and let them go. That made it the latest suspect, so the severed edge was asked before it again |
| 94005427 | A refusal named a sound edge in `also_try`. The player passed over that as it was on the list already, as a fallback, and then dropped all fallbacks because an edge had answered |

**Fix,** in both players. An edge that refuses as `draining` becomes a suspect, and a doubted edge that then lets go keeps its earlier turn. Fallbacks are dropped before `also_try` is read.

**One case is open.** Since saves changed their course, another victim of 94005427 goes back. Its route and four refusals name five of seven edges, and neither sound one. `also_try` is one random edge, and a severed edge's map is old.
`KnownBug.AVictimWhoHearsOfNoSoundEdgeGoesBackAtASeveredOne` shows it.

**The rest has no fix.** In 94002677, 94002767, 94003857 and 94010157 every edge that could reach the store was dead, frozen, deaf or drained.
The viewer and the severed zone then receive exactly what they would if the other zones had died, and in that case promise 4 demands going back within 3 s. No place can be saved in either.
Standing still instead would stop every victim of a real loss of two zones until the store is back. The seeds' judge does not excuse it.

**Tests.** "an edge that has woken is asked before one that is cut off is asked again" and "also if it is a fallback…" in `tests/scenarios` fail in both players without the fix.
`Simulation.ASeveredEdgeSendsNobodyBackWhileAnotherCouldSave` has the first two seeds. `KnownBug.AVictimWhoReachesOnlyASeveredEdgeGoesBack` shows what is left.
