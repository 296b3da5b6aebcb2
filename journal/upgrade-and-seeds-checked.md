# An upgrade, the package and new seeds

An independent tester (a model) ran these on a busy machine of 32 AMD EPYC cores. Every run is listed.

## Upgrading a running cluster of 0.6.0

`tests/shipping/rehearse_upgrade.py` follows the changelog on five replicas, three edges, three stream servers, two directors and a studio, on two cores.
150 players of 0.6.0 watch throughout, a third of them a real recording. About 20 students a second add a third place to their two.
The replicas lose their power, and all that they had not synced: two or three times during `raise-format`, three times while records are converted, and once at the end.

It then reads back every place, two erasures and a Watched, and again after a restore of the oldest backup. It compares lectures that are open, hidden, removed, deleted and trimmed, a teacher's figures, summaries and an original. It finishes an upload that 0.6.0 had half received.

| Run | New code | Library and etcd | Saving paused | Longest wait for a picture | Result |
|---|---|---|---|---|---|
| 1 | 5d30f335 | Folder, moved to `convoy-etcd` | 12.0 s | 91 ms | None: our time limit ended it before the reading back |
| 2 | 5d30f335 | The same | 14.5 s | 79 ms | Nothing lost |
| 3 | 5d30f335 | Bucket, `etcd.allow_open` | 11.8 s | 60 ms | Nothing lost |
| 4 | With the first fix below | Folder, **all edges restarted together** | 39.3 s | 972 ms | Nothing lost, but **16 viewers went back and 5 froze** |
| 5 | The same | Folder | 11.9 s | 105 ms | Nothing lost. A cut left four disks raised and one not |
| 6 | **8b048f88, the release's code** | Folder | 10.7 s | 86 ms | Nothing lost. A cut left one disk unraised |
| 7 | 8b048f88 | Bucket | 10.6 s | 59 ms | Nothing lost. A cut left two disks unraised |

Outside run 4, no run broke the order or the rate, or refused anybody. Each broke promise 4 by the pause in saving, as the changelog says, and the pauses include our power cuts. The summaries of the recording's viewers had every second that was shown.
In runs 2 to 4 each cut in the raise left all five disks on one side of it. `tests/audit/upgrade.py` also passed once, with a pause of 25 s.

Two of the changelog's steps did harm as they were written, and are reworded.

- It had the package installed before the backup, [which then failed with bad advice](bugs/backup-before-upgrade-advises-founding.md).
- "Restart the edges at once" can mean "together". Then each waits out its drain with nowhere to send its viewers, which is run 4.

Not tried: the web player, TLS, zones, several shards with power cuts, and an upgrade by `dpkg` under systemd.

## The package

| Run | Result |
|---|---|
| Installed with its scripts in a private root, and run as [the manual](../docs/running.md) says, with each unit's command and user but no systemd | The director ended, as it started before etcd's certificate was there. Our script did not restart it, as its unit does. The rest worked |
| The same with restarts | A recording was ingested, played and continued. An upload, an erasure and a backup worked. All 363 links inside the installed manual lead to a page and a heading |
| The same at 8b048f88 | The same, with 364 links. The next two rows were not repeated there |
| `tests/shipping/systemd_test.sh`, for the first time since the package has its own etcd | Passed |
| `tests/shipping/package_test.sh` | Passed |

The package lacked the changelog, which alone has the steps of an upgrade. It now has it.

## Seeds and races before the last fixes

One seed in eight runs a second time, with memory at the edge.

| What | Code | Failed |
|---|---|---|
| 3,000 seeds from 91000001 | 5d30f335 | 2: [a dead relay](bugs/seed-91001687.md), fixed, and [a refused seek](bugs/seed-91002500.md), open |
| 1,000 from 91010001 | With that fix | None |
| 1,500 from 91020001 | 15dba9ee | 1: [a victim at a severed edge](bugs/seed-91021157.md), open |
| 10,000 races, 2,000 of each kind from 91000000 | bb8eaa1d | 1: [a pause at a fast clock](bugs/fast-clock-renews-a-pause.md), partly fixed |
| 24,000 with steps of the clocks, from 92000000 and 92100000 | 31bf0590 | 4: three more of that kind, and [a real place taken for a glance](bugs/late-sitting-leaves-a-glance.md), fixed |
| 12,000 from 91000000, of which 10,000 had run before | 15dba9ee | None |
| 16,000 with outages or erasures, from 93000000 | 15dba9ee | 2: [another place pushed out](bugs/crossing-saves-push-out-another-place.md), open, and 93006363, which is [the stated limit](bugs/woken-replica-revives-places.md) of two viewings that continue from different frames of a third |

Each of these failing races also fails at bb8eaa1d, so none came from a fix.

## The release's code

They ran once at 8b048f88, in 25 minutes on ten processes.

```sh
CONVOY_FIRST_SEED=94000001 CONVOY_SEEDS=96 build/simulation_test --gtest_filter='Random/Seeds.*'   # and 208 further batches
CONVOY_MODEL_FIRST_SEED=95000000 CONVOY_MODEL_SEEDS=1000 build/ownership_test   # the five kinds, and 19 further batches
```

**Nine of 20,064 seeds failed**, and each fails alike at 5d30f335. 2,508 of the seeds ran again with memory, which found one of the nine. None showed a wrong frame or lost an acknowledged position.

| Seeds | What broke |
|---|---|
| 5 | Promise 4: [victims went back at a severed edge](bugs/seed-91021157.md), though the store had its quorum |
| 2 | Promise 4: [with no quorum and one edge left, recovery took over 3 s](bugs/seed-94015451.md) |
| 2 | Nothing: [the judge took a sick edge's rest for a cluster that did not heal](bugs/judges-of-rest-and-presumed-play.md) |

**14 of 100,000 races failed.** They were read from the stored rows, and not traced on each replica. All but the last fail at bb8eaa1d too.

| Races | What broke |
|---|---|
| 7 | [Of five real places, another gave way than the rule names](bugs/crossing-saves-push-out-another-place.md) |
| 5 | Probably nothing: [a glance was dropped, which one replica had presumed a real place](bugs/judges-of-rest-and-presumed-play.md) |
| 1 | [A late save of an earlier sitting brought a replaced place back](bugs/late-sitting-leaves-a-glance.md) |
| 1 | [With a clock an hour ahead, a dropped glance came back at an earlier frame](bugs/fast-clock-renews-a-pause.md) |

Thirteen of the 14 fell in the batches from 95011000 to 95017000. We found no reason for that: they replay by themselves, in older builds too.
