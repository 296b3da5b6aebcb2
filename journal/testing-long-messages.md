# An independent trial of long messages, fewer beats and memory

A model that wrote none of the code ran it, on the release build of 627a36cf or just after, against 0.6.0.
Most runs took 130 s on two private cores of a busy machine, with up to four clusters at once. Each ran once, with 100 to 600 students.

**No frame was wrong, skipped or repeated, and in `convoy bench` no recovery of the new build took over 2.4 s.** It found [one rate violation 20 s after a failure](bugs/brake-echoes-a-burst-twice.md) and [eight seconds of refusals](bugs/young-cluster-refuses-for-eight-seconds.md), each once.

## What is promised, and what judged it

| Promise | Judge |
|---|---|
| Order: the frame asked for, then each next one, with the right bytes | `convoy bench`, a script of the tester's over `--record`, and [the independent check](independent-check.md) |
| Rate: count, pace and silence, at the socket and on the screen | The same. The script leaves out silence, runs that a player itself gave up and 3 s after each fault |
| Start or refusal within 500 ms | `convoy bench`, and the independent check |
| Resume: saves, acknowledgement first, and recovery within 3 s | The same |
| Fraction | Not judged: it needs 1,000 on one lecture |
| Memory serves nothing that a server would not, stays within its bound, and saves what `convoy sim` says | Below |

## Networks, old against new

`convoy net PROFILE --seed 9107 -- convoy bench --edges 4 --stream-servers 4 --until 130`, with the faults `50:kill:edge`, `70:freeze:stream`, `90:freeze:edge` and `110:kill:stream`.
All traces have mixed speeds. *Night* is `release-night` with the seeds 9101, 9105 and 9109, the last two with arrivals in 15 s. *Class* is 400 students in the first minutes of two lectures, who act every 45 s.
Each pair of figures is 0.6.0, then new.

| Profile and trace | Rate: socket | Screen | Start | Slowest recovery, s | Longest freeze at the frozen edge, s |
|---|---|---|---|---|---|
| `wifi`, night of 600 | 3, 0 | 0, 0 | 0, 0 | 1.90, 1.96 | 1.34, 1.71 |
| `wifi`, night, `--buffer 0` | 3, 1 | 0, 0 | 0, 0 | 1.82, 1.86 | 1.73, 1.65 |
| `wifi`, small night, 7,500 bytes | 25, 17 | 5, 3 | 0, 0 | 1.63, 2.17 | 0.63, 0.61 |
| `mobile`, night of 600 | 342, 318 | 173, 114 | 0, 1 | 2.43, 2.02 | 1.43, 1.90 |
| `mobile`, class, `--buffer 0` | 359, **419** | 305, **334** | 0, 0 | 2.67, 2.38 | 1.87, 2.29 |

Order and resume had no violation. **The last row is 13% worse, and drew 14% more outages:** 354 gaps of over 0.7 s at a socket, against 311. Both have 2.13 violations a gap.
The late start took 1.33 s on a new connection, 1.6 s after an edge froze. An outage would explain it, but the record cannot show that.
Freezes at a frozen edge were about 0.4 s longer in three of five pairs. Each build ran its own players and checker.

The load of 0.6.0 kept every promise against a new `convoy up` with the same faults, over 1.3 million frames. It was refused 251 times once only two stream servers were left.
It needs a copy of the config without the three new settings.

## Memory

The class, without an emulated network. None of these runs had a violation.

| Memory, GB | Also | Streams | Origin | Simulated | Refusals | An edge's peak, MB |
|---|---|---|---|---|---|---|
| 4 | Faults | 74.6% | 4.1% | | 0 | 52 |
| 4 | Faults, 760 slots | 74.2% | 4.2% | | 72, after servers failed | 52 |
| 4 | Faults, 520 slots, no buffer | 79.6% | 4.4% | | **1,798** | 53 |
| None | The same | 79.0% | | | 1,350, and 1,355 with 0.6.0 | 51 |
| 0.05 | Faults, no buffer | 86.3% | 65.2% | | 0 | 52 |
| 0.2 | Faults, 120 students, 7,500 bytes | 83.1% | 23.3% | | 0 | 109, with a bound of 50 |
| 0.002 | The same | 84.9% | 84.9% | | 0 | 72, with a bound of 0.5 |
| 0.05 | Shared cores | 73.9% | 53.4% | 52.5% | 0 | 50 |
| 4,000 | Shared cores | 73.7% | 3.6% | 3.3% | 0 | 49 |
| 0.3 | Shared cores, one edge, small night, 7,500 bytes | 98.4% | 94.8% | 94.3% | 0 | 368, with a bound of 300 |

The 1,798 include [the spell of refusals](bugs/young-cluster-refuses-for-eight-seconds.md), which twenty repeats of the first 18 s did not show.
Without memory, an edge took 60 MB for the small night with such frames. The simulator needs the bench's `--edge-capacity 200`: by default it puts a lecture on fewer edges, and gives 1.8% for 3.3%.
With few slots the script flagged screens. Those that were traced followed a refused change of speed, which it does not model.

### Stored video that changes

Eight lectures of 60 s were played whole. Three viewers then played each while it changed, and 24 newcomers asked over the next 7 s.
It ran with 1 GiB, where all running streams came from memory, with 4 MiB, and with none. The first and last used a build of twelve minutes earlier.

| Change | Newcomers, alike in all three | Running viewers' last frame, s after the change: 1 GiB, 4 MiB, none |
|---|---|---|
| Hidden | Refused | They play on in all three |
| Removed by a teacher | Refused | 1.2, 1.5, 0.4 |
| Removed by the command | Refused | 1.3, 0.5, 0.4 |
| Trimmed | Only frames inside the trim | 0.7, 1.4, 0.1 |
| Replaced | No old frame | 0.6, 1.0, 0.7 |
| Removed, then all stream servers frozen | Refused | 0.8, 0.4, 0.3 |
| Replaced, then frozen | No old frame | 0.7, 0.5, 0.5 |

## The independent check

One run of `tls`, with seed 9110, 0.5 GiB an edge, the web player and a plain one: 268 devices, 808,143 frames and 11 faults of edges and stream servers. **It did not pass.**
Two cores were too few for it, and it stalled for up to 219 ms.

| Flags | Traced to |
|---|---|
| Order, saves, recovery: none | Its longest wait from a fault to a frame was 3.5 s. It flags only stalled screens, and this was not traced |
| Rate: 1 at a socket | [The bug](bugs/brake-echoes-a-burst-twice.md) |
| Rate: 3 on screens. Start: 7. Refused with room: 2 | Not settled. Each came with a stall of the check, and most during a one-way cut of an edge |
| Silence of the edge: 9 | Seven were waiting viewers with `few_beats`, which the tester had taught it badly (two devices traced). Two were 2 ms over its limit |
| Five places: 16 | A glance, in every list that was kept |
| A missing place: 3 | A ticket with `unread`, whose list may be missing (two traced) |

## Not tried

Audiences over 600, multicast, zones, browsers, memory behind `convoy net`, 7,500 bytes on `mobile`, and memories that fill over 300 MB.
