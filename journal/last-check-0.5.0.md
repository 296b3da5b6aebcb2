# The last check of 0.5.0

A model that wrote none of the product ran it. **The audit kept 44 of 48 scenarios, and six of 20,000 new seeds failed, two of them on the order.** One more fix followed, after which ten scenarios ran again, and **three of those failed**.
On the real programs no frame was wrong or out of order, no position was lost, and every victim who had a slot went on within 2.2 s. Five starts were late.

## What is promised, and what was checked

| Promise | Made in | Checked by | Result |
|---|---|---|---|
| Frames are consecutive and right | [Promise 1](../docs/promises.md) | Every scenario | Held. With no quorum, a failure's victims went back, as is allowed |
| The rate is within 5% | Promise 2 | Every scenario | Held, **except for 10 s after a link halves**: 2,189, 11,018 and 10,872 violations of any kind, which the audit counts apart |
| A first frame or a refusal in 500 ms | Promise 3 | Every scenario | **Five of 185,287 starts were late**, beside those on a halved link |
| An overload degrades no playing stream, and the newest go first | Promise 3 | `overload`, `overload-faults`, `reserve`, `burst`, `capacity`, `letting-go` | Held in this run, but not in [a later one](#after-the-last-fix), and [an earlier one collapsed](#earlier-runs) |
| An acknowledged position survives | Promise 4 | `store`, `power`, `five-replicas`, and a read of every student after each scenario | Held |
| Victims go on within 3 s, from an acknowledged place, also after a zone's loss | Promise 4 | 52 faults with 47,308 victims | Held |
| A failure causes no stampede | [Failures](../docs/failures.md) | The same | Held |
| Nobody is refused while there is room | [Admission](../docs/admission.md) | Every scenario | **18 were** |
| Places are kept, an erasure lasts, and a restore only fills gaps | [Positions](../docs/positions.md), [backups](../docs/backups.md) | `tickets`, `devices`, `erasure`, `restore` | Held |
| A severed zone's viewers are saved again within 3 s | [Failures](../docs/failures.md#zones) | `zone-severed` | No save waited over 2.7 s, but the last slow one ended **5.6 s** after the cut |
| An upgrade loses nothing, and playback goes on | [The changelog](../CHANGELOG.md) | `upgrade.py` | Held |
| The fraction | Promise 5 | **Not checked.** No run was steady for long enough | |

Nor were these run: release night at full size, the web player, a fresh clone's `./run.sh` and `./test.sh`, or separate machines. The zones have no distance between them, and etcd stands outside them.

## The runs on the frozen code

Each ran once at `338fd5d5`, on one virtual machine of 32 cores and one disk. Five ran side by side, on four cores each, while seeds and builds filled the other twelve.

`tests/audit/audit.py --seed 70735 --scale 0.6` judged 140 million frames. `burst` ran at `--scale 1` on 20 cores. Seven faults missed their aim, which is no violation.

| Scenario that failed | What happened | Cause |
|---|---|---|
| `tls-cuts` | Two plays took 533 and 764 ms, just over a second after an edge went deaf | Probably they waited behind the victims' handshakes. The generator lagged by up to 173 ms. It failed so at `e8b29033` too |
| `zone-cut` | A resume, a change of speed and a seek took 858, 693 and 558 ms, within 1.3 s of the cut | Probably the same: the cut comes before most viewers have a standby. The generator lagged by up to 147 ms |
| `zone-severed` | Eleven were refused with `slow_stream_server` or `edge_full`, about 3 s after the cut | Handovers' overlaps took 676 slots, where two zones have 600. The other zones' edges gave the severed servers up only after 3.8 s, so probably they asked those |
| `burst` | Seven were refused with 938 of 1,000 slots taken, where the check wants 940 | Not settled. Its samples came 0.13 s apart, not 0.05 s, and the next read 946. It has failed so [before](independent-check.md#every-run) |

| Other runs | Result |
|---|---|
| `tests/audit/upgrade.py` from 0.4.0, with issuers and without | All 135 positions were right, as were a lecture's 2,500 frames, captions, poster and entry. Playback kept the order and the rate. Saving stopped for 8.4 and 8.0 s, as the changelog warns, which counted 714 and 660 violations of promise 4 |
| The unpacked package, outside the checkout | Release night at `--scale 0.04`, with arrivals ten times as fast, for 120 s. A stream server and a replica were killed, and an edge frozen. 8.7 million frames had no violation, nobody was refused, and 2,077 victims went on within 1.27 s |

### The seeds

All from 1400001 to 1420000 ran. A seed costs about 0.6 s of processor time. None of the failures is mended, and each replays at `338fd5d5`.

| Seed | Weather | Problem |
|---|---|---|
| 1402572 | No quorum | Twelve viewers went back, which the checker counts against the order. Their edge had died, and the one traced had been told `no_quorum` for 10 s. Whether the store should have had a quorum by then is not settled |
| 1414372 | No quorum | One viewer played for 5 s with no save |
| 1408202 | Rough | A seek took 510 ms. Its edge died 3 ms after it, while another was frozen |
| 1402757, 1412100 | Disaster, ten slots | The cluster "did not heal". In the first, a newcomer got `no_slot` 19 s after the faults, [as once before](bugs/seed-1202537.md). Both have stream servers of ten slots |
| 1411991 | No quorum | A viewer who had stopped was sent back 1.3 s later, and saved frame 612 over 876, which was not yet acknowledged. Their next "continue" began at 612 |

### After the last fix

A fix for [rewinds with a healthy store](going-on-unsaved.md) came after the freeze. At `d16dba4b`, ten scenarios near it ran once with the same seed and scale. Nothing else ran again.
`shedding`, `stranded`, `zone-severed`, `devices`, `quorum`, `overload` and `store-cuts` were kept. Nobody was wrongly sent back in any of the ten.

| Scenario that failed | What happened |
|---|---|
| `letting-go` | It kept 699 of 2,268 viewers, where 715 must stay. It kept 710 at `e8b29033` |
| `letting-go-unsaved` | One viewer got no frame for the last 29 s or more, and waited for room without having been let go. So did one at `295779f7` |
| `just-stranded` | The fault hit under a quarter of the class, so the scenario proves too little. No promise broke |

One run cannot say whether the fix made the first two likelier.

## Earlier runs

All had four cores of a busy machine, and `--scale 0.6`.

| Commit, seed | Kept | Failed |
|---|---|---|
| `295779f7`, 70101 | 19 of 22, and the upgrade | `zone`, `zone-severed`, `resume` |
| `295779f7`, 70102 | 0 of 1 | `letting-go-unsaved` |
| `60c6b8b0`, 70102 | 4 of 5 | `letting-go` |
| `dd60d689`, 70103 | 10 of 12, and the package's night | `stalls`, `overload` |

| Failure | Cause | State |
|---|---|---|
| `zone`: 19 were refused as a frozen zone woke | Its stream servers kept 247 slots for victims who had left 10 s before | Mended in `0de47f1c` |
| `letting-go-unsaved`: 1,729 rewinds, and one screen silent to the end | [Viewers of an overloaded edge were taken for victims](going-on-unsaved.md) | Mended in `dbbd3c33`. By reading, 0.4.0's players ignore the new message, so they still go back |
| `letting-go` **collapsed to its end**: screens were silent for up to 29 s, and saves took 20 s | The edge never gave a verdict on its link. All 2,300 viewers stayed, and those traced dialled anew every few seconds | [Open](bugs/halved-link-strands-viewers.md) |
| `stalls`: one paused viewer left an edge that stalled for 0.59 s | Its last beat was already 0.3 s old, and players allow 0.7 s of silence. The move took 4 ms | Open |
| `overload`: two "continues" were refused for want of a quorum | No save was acknowledged in those 0.3 s either, so probably the one disk stalled | Open |
| `zone-severed`, `resume` | The audit's own mistakes | See below |

## What changed in the audit

It gained four scenarios with zones, `letting-go-unsaved`, and a stored lecture in the upgrade. `early-stall` and `early-companion`, which meet a cluster that is still filling, were already back, and were kept in both runs.
These changed after a run had failed on them. Nobody else has checked them.

| The audit took | For | Now |
|---|---|---|
| A save sent 65 ms before a cut, by a viewer who asked their edge again in between | One on a healthy edge | It counts as on the stranded edge, as was meant |
| A paused viewer whom a severed edge detached | A reconnect from a healthy edge | Allowed on that edge alone. The screen is excused nothing |
| All three zones' slots | Room for newcomers | **Looser:** only two zones' count, as the manual says. That would hide the refusals at a zone's waking, so `zone` now allows none then |
| 150 players with expiring tokens, who arrived within 2.5 s | Spread like the class, although none reached its edge | They arrive over the class's 8 s. 20 must still be victims |

## Tests and measures that others changed

The removed and altered lines of tests and checkers from `295779f7` to `69bfeec8` were read, and `905cf049`.

| Change | Verdict |
|---|---|
| `saved_again_ms` leaves out a save that is acknowledged within 3 s, and waits that begin in the second of a return | **Looser**, so it cannot be compared with earlier figures: it would hide the 5.6 s above if each slow save was itself answered. Violations are counted as before |
| `random-faults.test.ts` excuses one frame after a viewer is let go | Sound. It had demanded a rewind that promise 1 forbids |
| A severed edge's offers are spread over twice as long | It follows the design, and halves the bound on each round |
| Storms and planted bugs run on several threads | As strict: the same seeds and assertions |
| The two tests of a full buffer became one | Stricter |
