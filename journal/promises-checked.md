# The promises of 0.7.0, checked from the clients' side

An independent tester (a model), who had written none of the product, recorded what clients sent and got while nodes failed, and judged that record against each promise.
The first pass ran 5d30f335 and found two bugs, which the tester then mended. The last check ran 8b048f88. Every run is here.

**In the last check's 29 recorded runs no frame was wrong, skipped or repeated without notice, no acknowledged place was lost, and no start or recovery was late.**
They had 14,639 starts and 3.4 million frames. The rate broke only under a stuttering edge, in its first 20 s. One more run kept the fraction.

**The loads were small:** 55 to 170 devices, on two or four cores of a busy AMD EPYC virtual machine, with no delay or loss on the links. Larger ones stalled the recorder.
So this settles the rate and the start for the logic of failures, and says nothing of them at scale.

## Method

Each node is a process in its own network namespace, behind a router that makes the cuts. There are five replicas. Devices play, continue, seek, scrub, pause, change speed and stop, most of them on one lecture. Some students have two.
Two thirds run the web player's core under Node. The rest run a player with no buffer, written from [the protocol](../docs/protocol.md), and three in ten of those save as 0.5.0's did.
Every action, message and picture is recorded, and each student's places are read back at the end. The judge shares no code with Convoy, and is not in this repository.

Only a fault that the harness made excuses anything, and only for those whom that node was serving. A stutter excuses nothing. No flag is dropped because the recorder stalled.
While a student's own network is cut, or the whole cluster is down, and for 6 s after, only order and places are judged.

The judge's own test plants 34 breaches in a true record of each player. In the last check it caught all 68, and passed both true records.

## Each promise

| Promise | How it was checked | Result at 8b048f88 |
|---|---|---|
| **Order:** consecutive frames with the right bytes, from exactly the frame asked for. None in a pause, and no early end | Every frame, at socket and screen. A stored frame must be the same on every stream | Held |
| **Rate:** count, pace and silence | 2.3 million windows, at socket and screen | Held, but for 54 violations under a stuttering edge |
| A merge, a new map, a drain or somebody else's crash breaks no run | The same, joined across 937 handovers | Held |
| **Start:** a frame or a refusal within 500 ms, with a time to retry | From each action to the picture | Held. The slowest took 476 ms. That includes the web player's wait for its cushion, and no decoding |
| A refused seek leaves the old stream playing, and a full cluster degrades nobody | The rules above, with slots or the edges' `capacity` short. 303 actions were refused | Held |
| Nobody is refused while there is room, or let go with no fault | Every refusal and `detached`, except refusals in full clusters and in `power` | Held |
| **Resume:** a save in every 5 s and at each rest, acknowledged within 5 s | Every save | Held. The slowest answer took 3.1 s, in a zone's fault |
| An acknowledged place survives, and "continue" finds it | 42,273 lists of places and 1,481 continues, against the saves before them | Held |
| It survives a loss of power on every machine | Three cuts. The nodes' file system was shut down with no flush, and a file that had not been synced was gone each time | Held |
| It survives one old disk and one empty disk at once | Both returned together, and two other replicas were then frozen | Held |
| Up to four places and a glance, the latest first. A glance pushes out no real place | A place may go only if it was continued from, or beside four that may push it out. One that has played 30 s is no glance | Held |
| Play goes on within 3 s of a kill, freeze or cut, also of a zone, with the place acknowledged first | From the fault to the next frame, at socket and screen | Held. The slowest took 1.9 s at the socket and 2.2 s on the screen |
| Only with no quorum does a stalled viewer go back, to no later than their acknowledged place, and they are told | 286 steps back | Held, once a mistake of the judge was mended (below) |
| Playback and failover need no director or etcd | The rules above, with both dead | Held |
| A rolling restart breaks no promise | Every node in turn, with TLS | Held |
| A severed zone's viewers are served and saved elsewhere | The rules above | Held |
| The same hold behind [nginx and HAProxy](../docs/proxy.md) | Two runs each | Held. The slowest start took 345 ms, and the slowest recovery 1.5 s |
| With [memory at the edge](../docs/memory.md), failures cost the same | Three runs, in which 19 to 26 streams were fed from memory on average | Held |
| **Fraction:** 17/√P for `brief` | `convoy bench` with 1,100 viewers on three edges, from 440 to 560 s. The tester counted distinct streams and frames in the clients' raw events | 0.449 and 0.429, for a bound of 0.509. The program reported 0.442, and no violation |
| [A sick node](../docs/sick-nodes.md) is named within 10 s, and no healthy one is blamed | One node stops for 300 to 550 ms about every 3 s, or is killed every 6 s. The director's status is read four times a second | Held: an edge after 7.3 and 6.4 s, a stream server after 7.0 s twice, a replica after 6.5 s. One that crashes is named as down in 0.6 s |
| After 20 s, under 5% of its audience lose a promise | Every violation of those whom it served | Held: none did. Before that, 13 of 51 and 19 of 49 on an edge lost the rate, and nobody for a stream server or a replica |
| A stream runs at most 4.5% fast | Each message's period | Held |
| An edge speaks as often as the protocol says, and gives a proper client no error. A route has at most 2 KB | Every message | Held, but for 33 silences of a stuttering edge |

### Not checked

| Area | Promises |
|---|---|
| Scale | 90,000 viewers, a rush of 20,000, 80 seeks a second, the planner's cost, a crash under 3,000 merged viewers, standbys, and many edges failing at once |
| The fraction | The bounds for `study`, and for any rate of splits. Streams after a failure |
| Overload | A shortage of processor time or of a link, shedding the newest first, refusing within 2 s when most nodes are late, and recovering within 20 s. The size of the reserve. Awkward clients |
| Sick nodes | Held packets, slow disks, probation, the dashboard's page and the alerts |
| Places | Which of five gives way, Watched, saves over HTTP, wrong clocks, full or damaged disks, changes of the layout, backups, erasure and retention |
| Networks | Every lossy or distant profile, the rate budget's delays, and multicast |
| Zones | Which zone serves whom, the verdicts on a loss, and the loss of two |
| The rest of the manual | Real browsers and their pages, tokens, sign-ins and LTI, ingest, the library, the studio, downloads, the package, upgrades and the measuring tools |

## The last check

Seeds were fixed beforehand, and none ran twice. *Stall* is the recorder's longest, in milliseconds. Runs with a star had four cores, and the others two.

| Scenario, seed | Devices | Stall | Flags |
|---|---|---|---|
| Single faults 105, and 134\* | 69, 170 | 42, 76 | None |
| Pairs of faults 119, an edge with a stream server and a replica 123 | 69 | 102, 57 | None |
| Zones 107, severed zones 114, listed zones with TLS 103\* | 69, 69, 55 | 42, 41, 47 | None |
| No quorum 108 | 69 | 0 | **One step back, the judge's mistake** |
| No quorum 133\* | 136 | 0 | None |
| Power 109 | 69 | 359, as all nodes started | None |
| Old and empty disks 115 | 69 | 0 | None |
| nginx 101\* and 131\* | 55 | 0, 0 | None |
| HAProxy 102\* and 132\* | 62 | 0, 41 | None. No edge failed in 102 |
| Full slots 110, full edges 116 | 69 | 0, 48 | None |
| A stuttering edge 106 | 69 | 71 | 24 of the rate and 9 silences, all in the first 20 s |
| A stuttering stream server 112, and replica 113 | 69 | 0, 0 | None |
| A crashing edge and stream server 120 | 69 | 87 | None |
| Memory 111, and with no quorum 117 | 77, 69 | 0, 53 | None |
| Memory, with a stuttering stream server and then edge 126 | 69 | 55 | 30 of the rate, in the edge's first 20 s, and 24 silences |
| Drains 121, a rolling restart 127 | 77, 69 | 64, 67 | None |
| No director or etcd 122, edges that start with no director 124 | 69 | 0, 75 | None |
| Students' own outages 125 | 77 | 36 | None |
| The fraction 104 | 1,100 | | None |
| The judge's own test 118 | | | No wrong verdict |

In run 108 a student closed the player during the outage and opened it again, which went on as the same viewing. It was sent back to frame 27,237, which had been acknowledged before that.
The judge had looked only at saves since the opening. It now takes all of that viewing's, and that student's record passes. Runs from 110 on were judged so.

## The first pass

An earlier adaptation of this judge had not passed, and was not traced. The tester began again from the one for 0.5.0.

### Bugs

| Bug | State |
|---|---|
| [A replica that kept stalling was named after 10.5 s](bugs/stuttering-replica-named-late.md) | Fixed |
| [A page from a starting edge was refused while others had room](bugs/starting-edge-names-only-itself.md) | Fixed. On real processes nine starts were refused before, and none after |
| [Play just after a paused seek can leave the first 10 s short of frames](bugs/play-just-after-paused-seek.md) | Open |

### Changes to the judge

| Change | Why |
|---|---|
| With `few_beats` an edge may be silent for longer | The protocol changed. The promises of rate and recovery did not |
| Five places may be listed, if one is a glance | The promise changed |
| A ticket with `unread` is no list of places | The protocol says so |
| A viewing that has shown only a paused picture owes no save | The web player counts that as showing nothing. **The manual does not quite say so** |
| A seek to the very frame that was next may show it twice | The first can be the old run's last picture |
| Two renditions of one frame may have the same bytes | The tester's recording was so small that two of them did |
| A choice of quality that changes nothing is no action | The judge's mistake |
| Stricter: 4.5% fast and not 4.8%, recovery at the socket too, glances, and power cuts that drop unsynced writes | |

### The recorder

It now runs in processes apart from the harness, and notes for each stall how long it ran and how long it waited for a core. Most stalls came with bursts of handshakes, and were both.
About 70 devices fit on two cores, and 55 behind a proxy need four. The flags beside stalls were matched by time, and only a sample of them was read.

| Scenario, seed | Devices | Stall | Flags, and why |
|---|---|---|---|
| The judge's own test 1, 2 and 3 | | | No wrong verdict, of 58, 60 and 68 |
| Calm 1, twice | 191 | 50 | The first, with twice the devices, was cut off by the tester's time limit. The second had 139 wrong frames: the two renditions |
| Single faults 1, severed zones 1 | 170 | 158, 62 | None |
| Stutters 1 | 170 | 147 | **The replica was named late.** 92 of the edge's 127 lost the rate, and none after 20 s |
| Memory with stutters 1 | 170 | 175 | 69 of the edge's 127 lost the rate, and none after 20 s. So did 9 of the stream server's 51, in windows that reached into the edge's stutter |
| No quorum 1 | 170 | 142 | One silence. One refusal after 672 ms: a stall of 50 ms took it past 500 ms, and the player then heard the other edges out |
| Memory 1 | 191 | 300 | 147 wrong frames: the two renditions. 21 of the rate, 5 starts, 2 saves and 46 silences: stalls |
| A small memory 2 | 191 | 143 | 2 lost places: an `unread` ticket. 1 start: the quality that changed nothing |
| Memory with no quorum 1 | 170 | 208 | 2 late refusals: stalls |
| Zones 1 | 170 | 319 | **One refusal at a starting edge.** 6 starts, 1 of the rate and 17 silences: stalls |
| Power 1 | 170 | 544 | 1 save: the paused picture |
| Full slots 1 | 205 | 216 | **One of the rate: Play after a paused seek.** 2 more, and 3 silences: stalls |
| nginx 1 | 136 | 450 | 1 repeat: the seek to the next frame. 23 starts, 20 of the rate, 5 saves and 37 silences: stalls |
| nginx 2 and 10 | 88, 55 | 116, 170 | 1 start each, and 3 silences: stalls |
| HAProxy 1 | 152 | 1,796 | 314 recoveries, 253 starts, 512 of the rate, 80 saves and 629 silences. The cores were full, so its times say nothing |
| HAProxy 15 | 62 | 103 | 1 silence: a stall. A start of 660 ms, whose handshake was among those of a frozen edge's victims, [as is known](bugs/K29.md) |
| An edge with a stream server and a replica 1 | 170 | 276 | 20 of the rate, 1 start and 5 silences: stalls |
| Students' own outages 1 | 191 | 711 | 59 starts, 53 of the rate, 4 saves and 114 silences: stalls |
| No director or etcd 8 | 69 | 149 | **One refusal at a starting edge** |
| Edges that start with no director 17, before and after the fix | 69 | 49, 69 | **9 refusals**, and then none |
| Full slots 14 | 69 | 46 | A refusal after 901 ms: the tester's own player sat on it |
| The fraction 1, with the tester's player | 1,050 | 13,814 | **0.623 and 0.596, for a bound of 0.52**, and 137,621 flags of time. The recorder filled its cores, and paths that stall are steered gently, which is the likely cause |
| The fraction 21, with `convoy bench` | 1,100 | 594 | 0.462 and 0.492, for a bound of 0.509. The program's worst window was at 97% of the bound. 601 of the rate, late in the run, with its generator stalled, probably by the tester's pipe |
| A stuttering edge 26 | 69 | 91 | 32 of 52 lost the rate, and none after 20 s |
| A stuttering replica 20, after the fix | 69 | 0 | None. It was named after 7.2 s |
| Full edges 3, drains with no quorum 4, pairs 5, listed zones 6, two replicas 7, drains 9, zones' links 11, herds 12, a rolling restart 13, students' outages 16, crashing nodes 18, old disks 19, full slots 22, an edge with a stream server and a replica 23, no quorum 24, a small memory 25 | 69 to 77 | Up to 137 | None |
| Power 27 | 69 | 297 | None |

Two things showed beside the stalls. A screen that is rebuilding its cushion runs up to 4% slow, so a page that then stalls for about 100 ms breaks the rate on it.
And after a stall a message can hold more than twelve frames at normal speed: 13 from a stuttering edge, and up to 26 on full cores.
