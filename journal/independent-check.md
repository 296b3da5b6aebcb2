# Checking the promises a second time

## The problem

`src/check` was written beside the product, so the two can share a misreading. `convoy bench` also has
no cuts, no lost disks and no way to hold a cluster at 85%. [The audit](../tests/audit/README.md) was
written from the docs by a model that had not read that checker's code.

| Choice | Alternative | Why |
|---|---|---|
| Judge the raw events of `convoy load` | Thousands of clients in Python | Not tried: their own lag would be judged. The price is trusting the C++ player's clock |
| Cut with nftables, by the socket's group id | A proxy | Nodes keep their addresses, and one direction of TCP really vanishes, acknowledgements included |
| A victim is whoever the failed node was feeding | Whoever reports a lost feed | The cluster's word must excuse nothing |

## The first eleven scenarios: every full-size run

One machine of 32 cores, shared with builds and other clusters. Each run had a newer build. The audit's
own timer never fired 40 ms late in a scenario that broke a promise, so no violation matches a stall of
the whole machine. The generator's threads lagged by up to 260 ms.

| Run | Load average | Violations |
|---|---|---|
| 1, `39f65c7` | 17–39 | 15 in four scenarios, all from errors of the judge. Two scenarios gave no result, as their working folder was removed. The director split the class, so later runs have roomier edges |
| 2, `8e009e4`, seed 1 | 17–62 | `control`: 90 rate. `tls`: 2 start |
| 3, `d3c7220`, seed 2 | 51–87 | `edge-cuts`: 7 rate. `control`: 3 rate. `stream-cuts`: 1 reconnect. `tls`: 14 order, 1 start. Before the judge's corrections, 416 more rate and 2 resume |
| 4, `abb7263`, seed 3 | 17–58 | `stream`: 59 rate. `stream-cuts`: 6,393 rate, 67 saves of over 1 s. `compound`: 19 rate. `tls`: 1 start. `edge-cuts`: 1 resume, the judge's error |
| 5, `eb94a40`, seed 3, three scenarios on 22 cores | 35–37 | `stream`: 3,461 rate, 3 reconnect. `stream-cuts`: 255 rate. `tls`: 4,235 rate, 894 start, 1,543 resume, and 56 streams became 119 |
| 6, `f8858bf`, seed 1, run once by a second model | 4–6 | `quorum`: 1 resume |

### What they found

- **A busy edge took healthy stream servers for dead** (run 2). A recovery left 3,000 save timers in
  step, and the servers' bytes waited unread behind those saves. Silence now counts only up to when the
  loop last caught up, and victims' saves are staggered.
- **Viewers were rewound with a healthy store** (run 3). Behind 3,000 TLS handshakes, 14 arrived just
  before the gathering's deadline, and a save still in flight counted as a lost quorum. One was
  acknowledged 42 ms after its rewind. A rewind now needs the store's refusal. Run 5 had that change.
- **A recovered stream loses its batching** (runs 4 and 5). A viewer got 10 messages in 2 s before
  a stream server's death, and 35 to 47 for several seconds after it. With 3,000 viewers that seems to
  fill the edge's core. Runs 2 and 3 had no rate violation in those scenarios, so a change between them
  may be the cause. We have not separated that from the machine's load. `ca0af8d` keeps the batching.
  Run 6 had no rate violation (worst window 2.6% in `stream` and `stream-cuts`, 4.3% in `tls`, 4.5% in
  `overload`). Its machine was far quieter too, so it does not show that the fix alone did this.
- **A viewer with no acknowledged position goes on unsaved** (run 6). `v0020` started at 18.23 s,
  after the quorum was lost at 17.01 s. Its stream server died at 20.00 s, its save of frame 24927 was
  refused at 20.29 s, and it went on from that frame 5 ms later. `Recovery::rewind_unsaved` skips
  viewers who have nothing to go back to, and the judge demands an acknowledgement. The promise does not
  cover this case, so the violation stands. No frame was lost, and its place was saved at 27.19 s.

### Where the judge was wrong

Each was changed only after reading the viewer's events. Each correction removed violations.

| It took | For |
|---|---|
| A student's name without its prefix | The name to read back, so it found every position lost |
| A 104 ms gap after the first recovered frame, or the viewer's own stop | The end of the stall |
| A victim whose seek was refused | One who had left |
| A viewer whose handover to the failing edge completed just after the fault | A bystander |
| A connection kept only for saving | One that was owed frames |
| A player that halted its feed and played on from its buffer for 6 s | One that had not recovered |

### A review of those corrections

The second model read the judge and fed it doctored records, as it is now and as it was at `8e009e4`.
The earlier runs' records were gone. It left the judge unchanged.

| Correction | Verdict |
|---|---|
| The prefix | Sound: the store knows only the prefixed name |
| The end of the stall | Sound for the 104 ms gap: a 2 s stall after the first frame still fails. **Too wide** for the stop: a victim whose socket recovers, but whose screen stays frozen for 15 s until they stop, now passes. It failed before |
| A refused seek | Sound: such a victim is still held to 3 s |
| A handover just after the fault | Right in kind, but **a little wide**: the excuse runs from the fault, so it covers up to 1 s on the old, healthy node |
| A connection kept for saving | Sound: it has no feed |
| A halted feed | Right in kind, but **unsound as written**: after a halt within 3 s, a screen that stays frozen for 10 s, or for good, passes. So does going on from an unacknowledged place. Both failed before |

Both frozen screens pass because `check_rate` does not measure from the end of a hit to the next frame.
So run 6's records got a separate pass for the longest time that any playing screen showed nothing, up to
the viewer's action or the run's end. It was 2.23 s in `tls` and at most 1.29 s elsewhere, so no screen
froze past the limit. Six viewers halted a lost feed, and where they went on was not checked.

## A stricter judge

A third model, which had not read `src/check` either, rewrote the judge. It read the player, to learn what
each row means. Every hole below has a doctored record in `test_judge.py`. Most were found by reading the old
judge. The missed class, which has no doctored record, and the last were found in runs.

| A bad record that passed | Now |
|---|---|
| A victim's screen that never moves again, after a recovery or a halt | A stall may be open, and silence is measured from the end of an excuse |
| Going on from an unacknowledged place after a halt, or after a stall with no `feed_lost` | Both are checked |
| A stall on the healthy old edge, before a late handover to the failed one | The excuse starts at the handover |
| A reconnect to the same edge, or by a bystander | Any lost connection needs the failure of that edge |
| A victim's socket that stays dead after a pause or a skip that the buffer absorbed | Only a halt, a new feed or leaving ends the debt |
| A slow acknowledgement to *anybody* within 3 s of an edge's failure, and none at all to its victims or in an outage | Only that edge's viewers get longer, and every save has a deadline |
| A save of any position at all, or of one old position for ever | It must be a place where the screen stood, at most 5 s of play ago |
| An acknowledgement for another lecture, as cover for this one | Only this lecture's count |
| "Unreachable" in place of a refusal, and a slow answer to a retried resume | Both break the start promise |
| A resume from the old place after a seek while paused, and a jump to a refused seek's target | Both break the order |
| A lecture that ends early, and a frame shown but never received | The same |
| A rewind of a bystander, of a viewer with video, or past the acknowledged position | Each is a violation |
| A fault that missed the class, which had moved 0.5 s before | It fails the scenario. The carrier is read after the load's next write, which puts faults 0.1 s later |
| A cluster that refuses nearly everybody | A refusal needs full slots or a full edge |
| 2,900 streams for 3,000 victims, each merged away after one message | Streams that open within 1 s count together |

The last one passed as "277 streams became 292". We looked only because the report's new figure for merged
viewers alone said 1 to 20. A client sees a stream from its first message to its last, so streams of one
message never overlap.

### What the new scenarios found

Single runs on 8 cores of a shared machine, except where it says otherwise.

| Scenario | Seen | Afterwards |
|---|---|---|
| `burst`, a quarter of the size | No stream ever passes frame 0, so each freed slot went to one viewer. Admissions fell to about one a second, and 4,053 of 5,000 still waited after 30 s | 245 waited |
| `resume` | One companion was 1.9 s behind at an edge's freeze. The 3,000 others got about 2,900 streams, one after another, and the last waited 1.79 s. Seen in both runs | One stream, 1.07 s |
| `no-buffer` | A viewer who had just skipped back named their old stream, and the gathering began at their frame. The median victim waited 2.28 s. Two first frames took 507 and 1,153 ms | 0.52 s for the slowest |
| `no-buffer`, after that fix | An admitted seek was asked again when its edge died, and refused although the victims' slots were free. The screen stood for 3.15 s | No violation |
| `restless` | A pause's save went into a frozen edge. It was not sent again in the 11.6 s for which the resume was refused | Not seen in two more runs, the second with the fix |
| `restless` | One viewer played from memory and awaited a stream when the edge died. Frames flowed again with the screen one frame past the acknowledged place. The same viewer in both runs | No violation in one run of `ade482c` |
| `devices`, once claims used no clock | Two devices started in one outage, and the older saved first. The newer was told that it was superseded | Open at `71421d4`, which needs the older to have tried a save before the newer starts. The audit's has not |

The full `burst` needs the machine to itself. On 8 cores the generator's reads lagged by 3.8 s, viewers took
healthy edges for dead, and their recoveries took every slot. That cluster never came back, and it rewound
8 viewers with a healthy store. A later build on 20 busy cores broke the start promise 937 times and the rate
1,988 times. On 32 quiet cores two runs kept the five promises, with starts within 347 and 367 ms. After
30 s, 74 and 0 of the 20,000 still waited.

### Checks that became looser

| Before | Now | Why |
|---|---|---|
| A victim with no acknowledged position always failed | They may go back to frame 0 | No position reads as 0 |
| The frame after a stall was acknowledged before the socket flowed | For one who had over 1 s of video, acted or halted: their place at the loss before the socket flows, and the frame after the stall before the screen goes on | They stand somewhere new when the video runs out |
| A save within 0.5 s of a pause, seek or stop | Until 3 s after the failure of their own edge. It must now be of the right place | They have no connection to send it on |
| All victims' streams counted | Those who seek or start anew count neither before nor after | In `restless`, 500 act at each fault |
| Streams before: the most at once in the last second | Those that the victims were on | Streams that had just begun did not overlap: 4 counted as 3 |
| 1.2 times, always | One more for each further edge, if an audience fits on no successor | In `full-edges`, 1,050 shared a stream, and no edge had room for over 525 |
| A stream server's victim never changes edge | Unless their only loss is `handover_failed` | The next edge had admitted them already. One of 2,901 victims, in `clocks` |
| All of the burst plays within 30 s | That is an aim. A refusal needs 87% of the slots taken, and some of the refused get in every 10 s | The 30 s were the audit's own figure, and nothing promises them |
| Nobody is detached by a healthy edge | They may be, from a failed server's stream, if they go on at that edge | It is the same connection. Two viewers each in `clocks` and `restless` had held back `interrupted` during a handover |
| Every stream that is new to the victims lasts at least 1 s | The streams at once, or those opened within 1 s if more | Three that merged into the successors' own streams within a second counted as six |
| The burst's slots were read every 0.5 s | Every 0.05 s, with the same limit | Peaks last about 0.1 s. Read so, every refusal lay beside a reading of 87.6% or more |

All but the first four, and counting promised slots as taken, were changed after a run had failed on them.
The checks of the burst, of detached victims and of short streams were new that day.

### Where the new judge was wrong

| It took | For |
|---|---|
| A gap of 0.1 s that ended as the feed was lost | The stall |
| A victim's save of the first missing frame, after a skip or a resume | A place where the screen never stood |
| A refused seek of a stalled viewer, whose place was saved | A missing save |
| A handshake that succeeds, and is followed by `unauthorized` | An expired token being accepted |

One run of `restless` had 158 rate violations while we judged old records on its cores. The edges logged
stalls of up to 160 ms in those seconds. `nice` had not protected them, so each job now has its own cores.

## A second model checks the looser checks

It had written neither the product nor the audit. The rule was that a wrong check may be replaced only by
one as strict against what is promised. Each *weaker* below but 6 and 12 has a doctored
record that passed, and now fails in `test_judge.py`. All of this came before the run.

| Change | Verdict | Now |
|---|---|---|
| 1. A rewind to frame 0 with nothing acknowledged | Sound. It still needs a lost quorum and a stall | |
| 2. A later stall's place, before the screen goes on | Sound for the stall. **Weaker** beside it: after any action, even a refused seek, the acknowledgement of any older save let frames flow | It must be of their place or of a seek's target |
| 3. A save may wait for their own failed edge | Sound: the promises excuse a save that the failure delayed | |
| 4. Victims who seek are not counted | **Weaker**: victims with a stream each passed if they sought 9 s later | Whoever recovered counts until they move |
| 5. Streams before are those that they were on | Sound | |
| 6. A stream for each further edge | **Weaker** than 1.2 times, and cannot be made strict: a stream goes to one edge | It stays, in `full-edges` alone. The run did not need it |
| 7. `handover_failed` | Sound in kind, but **weaker** as written: a new connection to the old edge passed too | They must go on at another edge. The record cannot show that it is the one that had admitted them |
| 8. A detachment on the same edge | Sound: the 3 s and the streams still count. The record shows the edge, not the connection | |
| 9. Streams at once, or opened within 1 s | Sound: never fewer than the released judge counted | |
| 10. The burst's 30 s became an aim | Nothing promises them, but **weaker**: a trickle of one admission a second, the fault that this scenario had found, passed | Most of the refused must be in by then. That too is the audit's own figure |
| 11. Slots read every 0.05 s | Sound: a refusal must lie closer to a full reading | |
| Faults 0.1 s later | Sound: it aims better, and `restless` still acts on both sides of the fault | |
| 12. Promised slots count as taken | **Weaker**: all counted, though a server overlooks 6% of its slots in promises. Leaked promises would have excused refusals | Only those beyond the 6% count, and none may be left afterwards |

One promise had no check: a player with video shows it during a recovery. A screen that froze for 1.8 s
with 4.8 s of video passed, and now fails. Still unchecked are a cut of one link alone, a failure during
overload, that the victims' saves form one batch, and the memory of nodes other than edges.

| A C++ test that changed | Verdict, from reading it |
|---|---|
| `TlsHandshakes` with no pool threads | Sound. The same assertions cover the same path, and a new test holds a pooled handshake while a viewer is served |
| `AnEdgeThatReachesNoServerSendsItsViewersElsewhere` cuts only the servers | Sound. The assertions are the same. A deaf edge now resets its viewers, and `detection_test.cpp` covers that and dead servers |
| `route_notices_test.cpp` in place of the ten-second test | Sound for large routes. Small ones now come every second by design. No test limits a small one that keeps changing |

### Its run

`tests/audit/audit.py --jobs 3 --json --keep` at `a8f43c0`, seed 1, on 32 otherwise idle cores. The load
average was 2 to 7, and the audit's timer never fired 40 ms late.

**`restless` gave no result, and was run a second time**, alone on 11 cores. The shell that had started the
audit exited while an edge was frozen, and that edge died. A stopped `sleep` under the same conditions
died of SIGHUP. The first record was whole, so `judge.py` judged it with the scheduled fault times: no
violation, recoveries within 283, 603, 972 and 1,029 ms, starts within 414 ms. Its nodes' checks and
its reading back never ran. The figures below are the second run's.

There was no violation in the 25 scenarios, with 115,297,657 frames, 162,519 starts, 3,567 "continues" and
120,270 students' positions read back. Four of 36 faults missed their aim. In `burst`, 11 of 20,000 still
waited after 30 s.

The limit of 1.2 times holds for a fault's victims together, at most 1.18 here. Most of their streams
belong to viewers who watch alone. **The merged viewers by themselves passed 1.2 times in six faults**,
by at most five streams.

| Scenario | Fault | Victims | Slowest, ms | Streams | Those of the merged |
|---|---|---|---|---|---|
| `stream` | kill stream | 3,041 | 270 | 42 to 42 | 1 to 1 |
| `stream` | freeze stream | 3,041 | 616 | 42 to 42 | 1 to 1 |
| `edge` | kill edge | 3,211 | 387 | 210 to 210 | 1 to 1 |
| `edge` | freeze edge | 3,292 | 1,134 | 289 to 287 | 1 to 1 |
| `stream-cuts` | cut off stream | 3,041 | 606 | 42 to 43 | 1 to 1 |
| `stream-cuts` | mute stream | 3,041 | 672 | 41 to 42 | 1 to 1 |
| `stream-cuts` | deafen stream | 3,041 | 818 | 41 to 41 | 1 to 1 |
| `edge-cuts` | cut off edge | 3,211 | 1,022 | 211 to 211 | 1 to 1 |
| `edge-cuts` | mute edge | 3,290 | 932 | 287 to 287 | 1 to 1 |
| `edge-cuts` | deafen edge | 3,230 | 943 | 231 to 231 | 1 to 1 |
| `compound` | kill 10% of stream servers | 3,081 | 289 | 82 to 82 | 1 to 1 |
| `compound` | kill stream, freeze its successor | 3,083 | 529 | 81 to 81 | 1 to 1 |
| `compound` | kill edge, whose successor dies | 3,224 | 465 | 223 to 224 | 1 to 2 |
| `compound` | kill that successor edge | 2,057 | 366 | 261 to 261 | 1 to 2 |
| `tls` | kill edge | 3,215 | 810 | 215 to 215 | 1 to 1 |
| `tls-cuts` | freeze edge | 3,214 | 1,444 | 214 to 214 | 1 to 1 |
| `tls-cuts` | cut off edge | 3,241 | 1,555, **missed** | 240 to 240 | 1 to 1 |
| `tls-cuts` | mute edge | 3,241 | 1,409 | 238 to 235 | 1 to 1 |
| `tls-cuts` | deafen edge | 3,295 | 1,343 | 291 to 291 | 1 to 1 |
| `restless` | kill stream | 3,029 | 279 | 38.25 to 38.25 | 1 to 1 |
| `restless` | kill edge | 3,367 | 368 | 241 to 242.25 | 3.25 to 5.75 |
| `restless` | freeze stream | 2,090 | 963 | 40 to 40.75 | 1 to 1 |
| `restless` | freeze edge | 3,392 | 1,001 | 296.25 to 294 | 6.25 to 7 |
| `no-buffer` | freeze stream | 2,691 | 611 | 38.25 to 39.25 | 2 to 2 |
| `no-buffer` | kill edge | 3,318 | 389 | 276.5 to 290 | 19.75 to 24.5 |
| `capacity` | kill 30% of stream servers | 3,251 | 1,138, **missed** | 250 to 250 | 1 to 1 |
| `full-edges` | kill edge | 1,060 | 322 | 11 to 13 | 1 to 3 |
| `quorum` | kill stream without a quorum | 3,040 | 1,141, **missed** | 40 to 40 | 1 to 1 |
| `devices` | kill edge without a quorum | 3,213 | 1,290 | 207 to 207 | 1 to 1 |
| `control` | kill edge without a director | 3,212 | 429 | 212 to 212 | 1 to 1 |
| `old-control` | kill edge with a new director | 3,211 | 418 | 212 to 211 | 1 to 1 |
| `old-control` | kill edge with old control data | 3,143 | 381 | 139 to 138 | 1 to 1 |
| `clocks` | kill edge after a jump | 3,210 | 403 | 210 to 210 | 1 to 1 |
| `clocks` | freeze stream after a jump | 3,044 | 1,061, **missed** | 45 to 48 | 1 to 1 |
| `resume` | kill edge as tokens expire | 3,211 | 486 | 210 to 211 | 1 to 2 |
| `resume` | freeze edge with saves queued | 3,205 | 1,027 | 247 to 247 | 1 to 1 |

In `capacity`, 123 were left out and told so, and their times are not counted. In `quorum` and `devices`, 3,039
and 3,206 were rewound.

| Scenario | Slowest save, ms | Start, ms | Refusal, ms | Worst window, % | Largest edge, MiB |
|---|---|---|---|---|---|
| `stream` | 197 | 61 | 11 | 1.93 | 30 |
| `edge` | 177 | 197 | 28 | 1.99 | 30 |
| `stream-cuts` | 216 | 52 | 68 | 2.08 | 30 |
| `edge-cuts` | 215 | 225 | 34 | 2.04 | 30 |
| `compound` | 169 | 43 | 76 | 1.94 | 29 |
| `tls` | 192 | 183 | 17 | 2.04 | 99 |
| `tls-cuts` | 283 | 208 | 162 | 2.23 | 109 |
| `restless` | 173 | 284 | 161 | 4.34 | 30 |
| `no-buffer` | 171 | 325 | 36 | 4.38 | 30 |
| `capacity` | 257 | 31 | 28 | 1.97 | 29 |
| `full-edges` | 156 | 289 | 139 | 4.06 | 26 |
| `store` | 197 | 35 | none | 1.84 | 29 |
| `store-cuts` | 198 | 46 | none | 1.88 | 29 |
| `full-disk` | 180 | 38 | none | 1.88 | 29 |
| `power` | 184 | 36 | none | 1.84 | 28 |
| `quorum` | 174 | 71 | 303 | 2.25 | 30 |
| `devices` | 172 | 40 | 367 | 2.20 | 31 |
| `control` | 174 | 70 | 130 | 2.19 | 29 |
| `old-control` | 190 | 66 | 24 | 2.22 | 30 |
| `clocks` | 317 | 81 | 64 | 2.03 | 30 |
| `resume` | 294 | 160 | 33 | 4.16 | 30 |
| `clients` | 179 | 35 | none | 1.88 | 29 |
| `overload` | 175 | 263 | 111 | 2.56 | 29 |
| `rewinds` | 189 | 40 | 49 | 1.87 | 29 |
| `burst` | 217 | 414 | 206 | 4.44 | 28 |

The saves leave out those near a failure of the viewer's own edge or a lost quorum.

### A run with new traffic

The same code with `--seed 2`, run once by the product's author: no violation in the 25 scenarios.
`capacity` (1,011 ms) and `quorum` (1,176 ms) missed their aims, and 42 of the burst still waited at 30 s.
`full-edges` needed its allowance this time: 7 streams became 9, as the class's one became three. The
merged viewers by themselves passed 1.2 times in six faults, by at most nine streams.

Two fixes to parsers followed, for the published map and for traces. After them, at `0b56a86`, nine
scenarios ran once with `--seed 3` and had no violation: `stream`, `edge`, `tls`, `store`, `power`, `quorum`,
`devices`, `overload` and `restless`. An edge's kill took 655 ms, and 1,063 ms with TLS. The slowest start
took 430 ms and the worst window was 4.57% off, both in `restless`.

## Release 0.3.0

A model that had written none of the product listed what the docs now promise, and added 14 scenarios for what
had no check: tickets, restoring, erasure, a damaged replica, several shards, a stranded edge, single links,
drains, faults in an overload, the reserve, shedding, and a damaged lecture. The count measure had been
added to the judge with no doctored record, and now has one.

### What changed in the audit

| Change | Why |
|---|---|
| Two devices that both start in one outage may be ordered either way. The loser must be told, and must win by its next press | The rule that viewings are ordered by admission is withdrawn. A device that saved before the outage must still lose |
| A refusal needs 87% of the slots taken (was 80%), and in `burst` 94% (was 87%). All promised slots count | The reserve is now one server of 20. The margins are the same. Set before any run |
| `edge_full` is also allowed near an edge's measured limit | Room is now measured. That reading is the edge's own word |
| `full-edges` allows no stream for further edges | Victims may now pass the ceiling |
| In `capacity` the class must not be left out | Added after a run had passed with all 1,200 of it left out |
| While a halved link settles, for 10 s, violations other than of order are counted apart | No sender can keep time over it. They are in the report, and number in the thousands |

These were changed after a run had failed on them:

| The audit took | For | Now |
|---|---|---|
| The cached position in a second `superseded` | A wrong answer | Only the verdict is checked in the races. The product was changed too |
| A server that its own script restarted at once | One that stayed dead for 4 s | The script is mended |
| An edge's drain of over 10 s | A failure | 30 s, with the time reported. Nothing promises 10 s |
| Frames of a failed server that came in the instant of a handover | Part of the run before it | They follow the break |
| Streams whose frames were queued on a halved link | Streams that still held slots | Only the server's count is used there |
| A close that could not pass a window of 552 bytes | A connection left open | The client opens its window. The times are the same |

A second model, which wrote none of them, then reviewed those six. It found three sound, and had three made strict again: the
position in a second `superseded` is checked, the drains have their first order and gap, and the clients' count of streams is kept
for the other edges and for the time before a link halves.

It also found that `CatchUp.AShortAbsenceFetchesLittle` was not wrong as it stood. With its old rest of 0.1 s before the stop,
the replica fetches 10,040 positions where the test allowed 200, because it has not yet read the burst in its peers' logs. That costs
time and no answer. The product is not mended, so the old test is not back in the suite.

After those changes, and one to how a node rides out a burst, their author ran three scenarios once with seed 28. `tickets` and `drains`
were kept. `shedding` broke as before, with 400 rate violations and 69 viewers let go. The whole audit has not been repeated since.

### Every run before the last

One machine of 32 cores, shared with builds and other clusters. *Own* cores were reserved for the run, and *shared* ones were
not. The lag is the load generator's worst.

| Commit, seed, scale | Cores, load average, lag | Kept | Broken |
|---|---|---|---|
| `201db8f`, 11, 0.4, with the old audit | 4 own, 30–272, 55 ms | 12 | `clients`: 1, the small window |
| `201db8f`, 12, 0.2 | Shared, 31–49, 53 ms | 8 | `tickets` 4 and `stranded` 656, from the first two errors above. `drains`: no result. `just-stranded`: 602 order, 6,933 resume, 1,203 rate, partly from the script. `shedding`: 23. `letting-go`: 1,636. `overload-faults`: 1 rate, the judge's, and 1 slow save |
| `f71ff4b`, 12, 0.2 | Shared, 47–59, 91 ms | 1 | `capacity`: the class left out. `stranded`: 389 resume. `just-stranded`: 603 order, 6,207 resume, and the edge not empty. `shedding`: 39. `letting-go`: 1,305. `tickets`: 1 refusal at 84% of the slots |
| `382bdb0`, 12, 0.2 | Shared, 36–76, 38 ms | 3 | `just-stranded`: 7 rewound (22 violations). `letting-go`: 1,348. `capacity`: victims left out at 91% of the slots |
| `382bdb0`, 13, 0.3, `--web` | Shared, 34–232, **309 ms** | 7 | `overload-faults`: 7 resume, 16 reconnect, 10 start. `full-edges`: nobody refused. `old-control`: 1 reconnect. On overloaded cores, `tls` 309, `tls-cuts` 1,711, `link-cuts` 170 rate, `restless` 3 refusals, `stream-cuts` 1 start |
| `ca74e0f`, 12, 0.2 | 3 own, 16–72, 46 ms | 1 | `letting-go`: 1,223. `capacity`: 1 rate. `overload-faults`: 1 slow save. `full-edges`: 1 stream became 2 |
| `ffc10c2`, 13, 0.3, `--web` | 4 own, 19–47, 148 ms | 3 | `tls-cuts`: 1 start, 2 rate, 2 reconnect |

| Fault in the product | Afterwards |
|---|---|
| A stream server that died within 4 s of its edge's stranding sent the whole class back, although the store had a quorum | The edge now sends them elsewhere. Seven were then still rewound by their players, on a late `no_quorum`. None at `ca74e0f` |
| A stranded edge kept viewers unsaved for 12 s, as it offered a handover again only after 6 s | Kept from `382bdb0` |
| With six servers dead, the merged class waited 13 s for its one slot while lone viewers got theirs | The class comes first from `382bdb0` |
| That fix kept 5% of the slots empty for 3 s, while victims were told that there were none | Not seen at `ca74e0f` |
| Handovers that only rebalanced took the whole reserve just before a crash, and passed an edge's ceiling (597 for 315) | They are now paced in a full cluster |
| A halved link let up to 39 viewers go although three edges had room | None at `382bdb0` |
| A lone edge with a halved link collapsed. At first it shed nobody for 13 s. Later it kept 98 of 764 viewers where about half fit | See the last run |
| After a refused seek, a player gave up its stream in a full cluster, and its screen fell 7.2% short | See the last run |

Three reports are not settled. The slow save, of 2 s, was by a paused viewer while an edge was cut off, and
the record does not show which edge it used. The audit's limit is 1 s, and the docs' is 5 s. In `old-control` a web
player lost its feed as an edge died, probably in a handover to that edge. In `tls-cuts` two viewers were handed to
a deaf edge 1.35 s after its failure, where the judge allows 1 s.

### The last run

`tests/audit/audit.py --web --seed 27` at `c4d8edc`. 38 scenarios ran once at `--scale 0.3`, three at a time on 14 cores of
their own, with a load average of 12 to 34 on the machine. `burst` ran once at `--scale 0.5` on 18 shared cores. Nothing ran at
full size. **33 scenarios kept every check, and six did not.** There were 56 million frames and 57,798 viewers. No frame was
wrong or out of order, nobody was rewound while the store had a quorum, and every position was read back. The slowest
recovery took 2.7 s, and 14 of 46 faults missed their aim.

| Scenario | Violations | What happened |
|---|---|---|
| `letting-go` | 1,911 rate, 189 resume, 41 shedding, 8 admission, 1 start, 1 reconnect | **A fault of the product.** Of 1,150 viewers, 90 had frames 10 s after the link was halved, and 405 after 25 s. Only 161 were told, and 350 stayed while older ones went. The generator lagged by 28 ms |
| `shedding` | 1,131 rate, 78 shedding, 75 reconnect | **A fault of the product.** The class had left the halved link within 3 s. Parts of it were then handed back to that edge, 5, 12 and 19 s after the halving, and it overflowed again. It had passed at `382bdb0`, with a smaller class |
| `burst` | 1,332 rate, 333 start, 339 resume, 30 admission | The rate failed around the rush's pauses and seeks, and refusals of its seeks took up to 724 ms. Reads lagged by 325 ms and edges were short of processor time, so the product and the machine are not told apart. Some were refused with 91% to 94% of the slots taken |
| `tls-cuts` | 41 rate | Bystanders got nothing for 0.65 s during the victims' handshakes. The nodes and the players shared five cores or fewer, and the generator lagged by 183 ms |
| `stranded`, `just-stranded` | 5 and 1 resume | Viewers were told of no quorum up to 0.7 s past the audit's own 7 s |

`tls-cuts` was then run **a second time**, alone on the 14 cores, to learn whether the cores were the cause. It had no
violation, and its slowest recovery took 1.8 s. The first result stands. The generator also lagged by 390 ms in `tls`, which passed.

The refused seek that cost a player its stream did not recur. This seed may not meet that case.

### The tests that changed

Every removed or altered line under `tests/` and `web/test/` since 0.2.0 was read.

| Tests | Verdict |
|---|---|
| `saving_test`, the ordering model, and the tests of glimpses and ticks | Justified: they tested the withdrawn rule. `ownership_test` and the model check the new one over three replicas. First saves are now held to 50 ms, which is stricter |
| Crash and overload tests that set `reserve_nodes` | As strict: they set the old reserve, with the same workloads and limits. Those cases do not cover the default |
| Waits that follow `kServerSilence`, `kEdgeSilence` and `kLead` | Justified by riding out a blackout. They are **looser in milliseconds** (a victim's gap may be 540, not 260), and will follow any further rise. The limits in `crash_test` stand |
| Promise 5's bounds, from 16, 27 and 240 to 17, 29.5 and 264 | **Weaker**, within the 10% that was allowed, and in the changelog. The default player's is tighter |
| `stream_server_test`'s totals, from 1 frame to 3 | As strict, with the new test that bounds every tick |
| `random_traffic_test` | It briefly took its margin from the product's own code. It now computes it, so it is as strict |
| `CatchUp.AShortAbsenceFetchesLittle` | Its bound fell from 200 to 41, but it now rests 3 s before the stop, not 0.1 s. A stop just after a burst of writes is no longer bounded. That concerns cost alone |
| `slow-links.txt`, new in this release | **Weaker** than first written: its outages fell from 1 s to 0.72 s as the C++ player's rules changed, so they barely pass the ordinary 700 ms. The long cases were put back for the web player alone |
| Ingest keeps a damaged file, tokens, the dashboard, the browser's second device | Justified by changes that the changelog lists. A picture that changes shape has its own test |
| The swarm's cross-check, the examples in `order_test`, a first save's timeout, `test_bucket.py`, simulated TLS dials | As strict or stricter |

## After 0.3.0

A model that had written none of the product held the changed promises against the audit. It added the scenario `stalls`
(0.6 s moves nobody), and a check in every scenario that nobody is handed back. Too many frames at a stream server's failure had just
been given a check by the author of that fix. Still unchecked here: a doubted edge that speaks again, a stall of the network
alone, and that a refused player keeps its connection. The players' scenarios and the simulations cover those.

**The audit now hits fewer viewers.** The director spreads the class, so a fault meets a third to two thirds of it, where it used to meet all.

### Every run

All used `--seed 4816 --scale 0.5`, two at a time on six cores each, with a load average of 13 to 48 on the machine. Nearly half had `--web`.
The build followed the main branch from `ccce0b3` to `14e65fd`, so **no single commit had the whole audit**, and nothing ran at full size.
There were 47 runs of the 40 scenarios, with 100 million frames. **31 scenarios kept every check at their first run, and nine did not.** No frame was
wrong or out of order, and every position was read back. A scenario was run again only after a change, except `tls-cuts`.

| Scenario, commit | Violations | Whose fault | Afterwards |
|---|---|---|---|
| `letting-go`, `ccce0b3` | 2 shedding, 1 healing | **The product's.** It read a halved link as carrying 43%, then shed again in the storm of recoveries. 529 of 1,891 stayed, where about 960 fit and 596 must. The other two were the judge's | With the new check, at `9d8627c`: it read 27%, and 439 stayed. Kept once at `14e65fd`, where it still let 1,269 go |
| `just-stranded`, `2a4ea26` | 1 resume | **The product's.** A drain's handovers took all 58 free slots, and a victim waited 4.52 s | Mended in `3eb996c`. Kept at `a4d6265`, in 0.89 s |
| `restless`, `2a4ea26` | 7 resume, 1 rate | **The product's.** A skip or a resume among held frames saved the interrupted frame, up to 1.04 s ahead of the screen. The rate was the judge's | Mended in `150c73b`. Kept there |
| `tls-cuts`, `119c801` | 22 resume, 8 start | Three successors admitted only 600 to 800 victims a second, and the slowest took 3.01 s. The generator lagged by 88 ms | Run **a second time** on 12 cores, at `150c73b`, to learn whether the cores were the cause: kept, in 1.81 s. The first result stands |
| `overload-faults`, `ccce0b3` | 1 resume | The judge's | The same record passes |
| `capacity`, `3eb996c` | 1 rate | The judge's | The same record passes |
| `link-cuts`, `2a4ea26` | The cut missed the class | The script's | Kept at `a4d6265` |
| `resume`, `a4d6265` | 23 retry | The judge's | Kept at `150c73b` |
| `burst`, `150c73b`, at `--scale 0.4` on 12 cores | 34 admission | **Not settled.** Some were refused with 371 to 375 of 400 slots taken, where the check wants 376. Its samples came 0.13 s apart, not 0.05 s | The five promises held. 623 of 8,000 still waited after 30 s |

In `shedding`, 24 lone viewers were handed back to the halved link 1 s after the judged span. `3eb996c` ends that. Faults that missed their aim
include a deaf stream server (1.64 s), and one that dies as its successor freezes (1.73 s). With 0.2.0 they took 0.82 and 0.53 s.

### Checks that changed after a run had failed on them

| The audit took | For | Now |
|---|---|---|
| No newcomer in the last 5 s of `letting-go` | A cluster that refuses everyone | Those who were let go come first, and a full link has room for nobody. So a tenth of the class leaves in 10 added seconds. Half as many of the waiting must get in, one in the last 5 s. 153 replaced 150 |
| A viewer who paused as the link shrank, and was then refused | One who stayed while older ones went | Only those who are still fed have stayed, which also makes the 63% stricter |
| A save on an edge that had been cut off for 3.1 s | One on a healthy edge, due in 1 s | It has the 3 s of any save whose edge has failed. This explains the slow save that 0.3.0 left unsettled, if that viewer was on the cut edge too |
| 525 frames in 10 s at twice the speed | Over 5%, by a rounding error | 475 to 525 pass, and 474 and 526 fail |
| The screen's wait for a refused seek, twice 0.31 s | Part of its run | A seek breaks the screen's run, as promised. **Looser than before:** no window spans the wait. The socket's run is unbroken |
| The busiest edge and the busiest stream server | The two ends of the class's stream | The server is chosen among that edge's viewers |
| All 50 players with expired tokens | Victims, although 23 were on other edges | There are 150. Only victims are judged, and they must be 20 or more |

### The tests that changed

The removed and altered assertions under `tests/` and `web/test/` since 0.3.0 were read, up to `14e65fd`. The models in `tests/support` were not.

| Tests | Verdict |
|---|---|
| `Placement.HoldsReleaseNightOnFortyEdges` | **Weaker:** the fullest edge may reach 96%, not 90%. Handovers are held to half as many |
| `MachineGauges.SeeTheWork…` | **Weaker:** a share of 0.25 passes as 0.25 to 0.55, where it was held to 10% |
| The other placement tests | A bound on a rush's bands and 51 s after a change of director had been dropped. Both are back, but **looser**: 130 bands for 30, and 99 handovers for none. Lectures are placed and split sooner, and gathered later, by design |
| `ABadLink.NeitherSlows…` | As strict about the bad link, against an undisturbed twin. The meeting itself may now be at 93 s, not 91 |
| `Detection.ADeafServer…` | **Looser by 420 ms**, as a server whose frames come is now kept. It gained a bound on the viewer's gap |
| `strandings_test` | It follows a shorter wait, and bounds it on both sides more narrowly than before |
| `Failure.ASaveThatCrosses…` | Its equality became a bound, as held frames now leave on schedule. It gained a check of the detachment |
| `Overload.AClassThatStartsTogether…` | It briefly had one edge, and has its three again. The product was mended |
| `expiring_token` | As strict: it shows its pass, as every player does, and its limits stand |
| The links with a plain peer | As strict: the same assertions on a plain listener, and a mixed pair is now refused both ways |
| `slow-links.txt`, `CatchUp.AShortAbsenceFetchesLittle` | Stricter: the outages of 1 s and the rest of 0.1 s are back |
| The ownership model, `saving_test`, the checker's, the brake's, `LongRoute`, ingest | As strict or stricter |

### The whole audit at `cc2d2e4`

`tests/audit/audit.py --seed 60613 --jobs 5 --scale 0.6`, with `burst` alone at `--scale 1` and without `--web`, ran once on a quiet machine of 32 cores.
**It kept 36 of 40 scenarios.** `overload-faults`, `stranded`, `drains` and `burst` had one violation each. [The causes were found later](last-audit-failures.md), and one was the judge's.
A deaf edge with TLS took 2.07 s. The upgrade from 0.3.0 passed.

## After `cc2d2e4`

A model that had written none of the product read every removed or altered assertion and checker since `2cbf6d9`. The five promises had not changed, so the audit gained no check.
It has no course platform, so it does not see that each issuer's students are kept apart. `issuers_test` and `store_test` do.

| Test or checker | Verdict | Was the old one wrong? |
|---|---|---|
| The audit's `check_caps` | As strict: it drops only the time between a server's failure and the stream's return | Yes. But the count of 31 never recurred, so that cause is inferred |
| `ABadLink` | **Looser:** the class may meet at 120 s, not 93 | No. The product now slows a class to keep one viewer's rate, which a new test checks |
| `renditions.test.ts` | **Looser** for 3 s, in which a slowed link may be taken for a dead edge. Its workload is harder | Partly: it never reached the large rendition |
| A launch's expiry | **Looser** by the ten minutes that the docs now allow between the clocks | No |
| The bare probe's stamps | **Looser**, within the rule: a frame meets both its sender's stop and the path. But 20 ms turns at each end can add 40 ms, and the judge's limit is 250 ms where the budget covers 265 | Yes: it missed that sum |
| `AChaserStopsBatching…` | As strict: the same assertions, on a gap below the new limit for long chases | No |
| The mover's, the router's, the dashboard's shortages, `src/tools/check` | As strict. They follow new rules, or have moved | No |
| Three bounds in `placement_test` | Stricter | |

### Two verdicts on separate machines

It judged the probes' raw logs again, with a script of its own. Both verdicts follow the rule, and would have been the same with the old stamps.

| Run | Plainly the machine's | Doubtful |
|---|---|---|
| `premiere` at `219054e`, which passed with 147 explained violations | 146 were at one edge, whose host took 60% of its time while its packets were steady. 66 of its paths lost datagrams, whatever their stamps | **One** met an inbound queue of 381 ms, with no timer stopped. That edge had 1.6 times the median edge's packets, and was 93% busy for 0.1 s before 13 to 27% was stolen. It later carried more calmly, so the rule explains it, but Convoy's load probably had a share |
| `release-night` at `547d3ae`, which failed with 406 unexplained violations | In 11,296 of the 11,393 explained, an end of the viewer's path lost at least 30% of its time. Three of the players' machines had 90% of all violations | In 51, neither end lost 15%. 252 rest on a delay of under 305 ms, and 121 would probably be unexplained with the old stamps |

### Every run

**The whole audit ran once at `406919a`, and kept 39 of 40 scenarios**, with the new seed 47629 and the sizes and kind of machine of `cc2d2e4`'s run. Later changes are not covered.
**Open:** `burst` refused 50 plays at 16.83 s, with just under the required 94% of slots taken. It failed so at `cc2d2e4`, at 16.91 s. The record was lost, so the cause is unknown.
The generator lagged by 32 ms at most. Six faults [missed their aim](../docs/failures.md). While settling, `shedding` had 2,209 violations and `letting-go` 10,362, counted apart.
`letting-go` also passed once each with seeds 11 and 90173. No assertion got looser in `9b89b0b` or `406919a`.

At `af6c697`, seed 90173 kept 39 of 40, and the upgrade from 0.3.0 passed: saving stopped for 0.2 s, and all 134 positions were right.
Before that, eleven scenarios ran with seed 11 on six shared cores, at `dd4befa` or `1bd1b59`. Both times only `letting-go` failed.

| `letting-go` | The violation | Cause |
|---|---|---|
| `1bd1b59`, seed 11 | One stayed while older viewers went | They never heard `detached`, and dialled again after the edge's 6 s of keeping the order. `af6c697` keeps it for the longest wait |
| `af6c697`, seed 11 | Two were let go late, after 13.0 and 14.4 s | Both had been told, and dialled anew to save. The edge took them for viewers who had not heard, and let them go again. `9b89b0b` refuses them instead |
| `af6c697`, seed 90173 | One was let go after 10.05 s of the 10 allowed | Probably the same |

The judge times a viewer's last `no_slot`, as timing the first would hide a lost turn.

The director now spreads the class evenly over the four edges. So `just-stranded` may hit barely the quarter that it must: 461 of 1,800 with seed 11. Killing a second server would exceed
the reserve, so its script is unchanged.

## In the last round

39 scenarios ran once with `--scale 0.6 --seed 51001`, on six cores each of a busy machine. The build lacked the round's final fixes. **31 were kept.**
No frame was wrong and no position lost. The other eight failed on [the audit's own mistakes](changed-tests.md#the-audit), and `no-buffer` also hit too few of the class.
Seven faults missed their aim. The slowest was a deafened edge with TLS, at 2.69 s of the 3 allowed.

`burst` ran only at `--scale 0.2`, on six cores at `0f299471`, and **failed**: 767 of the refused got in within 30 s, and 2,384 did not. With 3915fcf it was 869 and 2,285, in one run.
That scale keeps 12 edges but leaves the rush about 25 slots, which is the likely cause. The five promises held in both.

### The last check

The cluster's code last changed before `e8b29033`. Ingest and the pages changed until `7cae9bad`. Each line is one run, and all but the last two shared the machine.

| Check | At | Result |
|---|---|---|
| The audit, `--scale 0.6 --seed 61873` | `e8b29033` | **36 of 39 kept.** `tls-cuts` had starts of 678 and 504 ms. `letting-go` kept 710 of 2,267, just under its limit. Both had passed with seed 51001. `no-buffer` again hit too few of the class, 444 of the 450 needed. None was traced or rerun |
| 20,000 seeds from 900,000 | `e8b29033` | **[Two failed](bugs/K22.md)** |
| An independent tester's (a model's) own record and checker, in 15 scenarios | `e50b5916` | 328 faults, 28,831 starts, 288,417 acknowledged saves and 24 million frames, with no breach of order, rate, start, recovery, position or fraction. **It exited 1** for 168 interruptions, and marked 36 timings as doubtful. Two stream servers had been stopped with no director, could not drain, and exited after their 60 s. The checker does not count that as a fault, so those recoveries were not timed. That explanation is ours |
| `tests/audit/upgrade.py --no-issuer`, from 3915fcf | `e50b5916` | All 135 positions were right, with no violation. Saving stopped for 0.2 s |
| The audit's `burst`, with that seed | `7cae9bad` | Kept. Four still waited at its aim's time |
| The night at 0.6, seed 8401 | `7cae9bad` | [Passed](cost-of-the-fixes.md#a-shortened-night) |

With TLS, recoveries were slower than at `406919a`: 0.85 s against 0.49 after a kill, and 1.69 against 1.29 after a freeze. That machine was quiet and this one was not, so the cause is not known.
