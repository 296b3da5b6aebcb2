# Routes over zones

## Problem

Successors were drawn by hashing, so a third of them shared their owner's zone, and so did the standbys. The director may be lost with the zone, so the routes that viewers
already hold must be right. Students on listed networks must also stay in their zone, whose edges then hold more or fewer than others.

Figures are simulated or modelled, and each ran once. *The night* is `convoy sim --workload release-night --seed 31 --edges 30 --from 600 --to 1000`.
With no zone named it gave the same streams, handovers and connections as before.

## Who inherits a band

| Option | Verdict |
|---|---|
| Hash among the edges of other zones | Kept for quiet lectures, which are many and small. A band can be a quarter of a share, hashing knows no measured room, and the map forgets a dead owner's zone |
| Deal a zone's bands round the other edges | Not built. Each new band would shift all later ones, and their standbys |
| **The director names each band's heir** | It knows the loads, and changes an heir only if that would be too full after the loss |

`placement_bench --edges 12 --catalogue 15000 --rush 5000 --party 10`:

| | No zones | `--zones 3` |
|---|---|---|
| Viewers whose first successor changed: in the arrival, the rush, and ten steady minutes | 33,740, 15,450, 20,310 | 5,830, 9,380, 3,240 |
| The fullest edge over the mean, after losing an edge or a zone | 1.15 | 1.10 |

On 54 edges that was 1.08. **We had feared that named heirs would move more standbys, and they move far fewer.** A cluster with no zones still hashes, and could gain the same.
Our first test allowed 4,000 changes in ten minutes, which was a guess, and met 6,550. It now compares the two rules.

A viewer who is not on their band's owner asks that owner first, which may be lost too. No order of a band's edges mends that, as seeks must go to the owner. So a route also names a *shelter*,
and each edge of a zone has another, which spreads a herd. A player that ignores it loses a turn of 700 ms. We did not measure this apart.

## Listed students

| Option | Verdict |
|---|---|
| Each zone is a cluster of its own, and unlisted students go to a zone by their lecture | Not built. A busy lecture's unlisted students would all fill one zone |
| **Each zone's students are an audience of their own, and the unlisted are one more** | The same rules run once for each, over the edges that it may use. A quiet lecture's unlisted students meet one zone's listed ones, by the same hash |

A lost zone's audience keeps its bands, on their heirs. Otherwise its victims would all be strays at once.

| The night | Streams | The busy lecture's | Handovers | Listed students at home |
|---|---|---|---|---|
| No zones | 30,509 | 652 | 1,167 | |
| `--zones 3` | 30,505 | 652 | 1,121 | |
| `--students 45,30,25` | 35,612 | 1,067 | 452 | 100% |
| `--students 20,15,15` | 35,392 | 1,161 | 1,271 | 100% |
| `--lose-zone 640 --edge-capacity 5200`, nobody listed | 30,571 | 666 | 2,474 | |
| The same, all listed | 35,189 | 1,057 | 456 | 59% |

Nobody was refused. **Listing half of the students costs as much as listing all**, as there are then four audiences.
With `--central-streams`, two thirds of the streams cross between zones.

An edge is crowded only if it is so within its zone too, or a zone with 45% of the students would always be. That has a price with nobody listed: on `premiere` the fullest edge had
1.40 times the mean where it had 1.32, with 4,267 handovers for 6,303 and the same streams.

## What is left

On real programs, about 1% of all starts still went to another zone's edge 10 to 30 s after a zone had returned. We did not trace that.
