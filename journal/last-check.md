# The last check of the fixes to 0.5.0

An independent tester (a model), who wrote none of the product, ran it. Every run is here.

**Of 183 scripts that showed a bug at 69cf4110, 173 exit 0 at 183d501c, and so do 180 of their controls.**
Four show bugs that the README lists as open. One was late on busy cores. Five gave no result, as fixes changed their steps.

**The audit kept 39 of 49 scenarios at efe1e2ed**, with no frame wrong or out of order, and no acknowledged position lost. Later commits were not run.

## The testers' scripts

Earlier testers (models) wrote a script for each bug, with a control that leaves the trigger out. Exit code 0 means right, 1 that the bug shows, and 2 no result.
Only those of open bugs are in this repository. Each ran once, eight at a time on seven cores of a busy machine. They were written for four cores each.

| Script | Exit | Control | Why | What stands in for it |
|---|---|---|---|---|
| [K1-two-old-disks-lose-a-save](bugs/K1-two-old-disks-lose-a-save.md) | 1 | 0 | Open and listed | Its expected failure |
| [K21-killed-edge-loses-figures](bugs/K21-killed-edge-loses-figures.md) | 1 | 0 | Open and listed | Its expected failure |
| [K26-spent-link-opens-after-restore](bugs/K26-spent-link-opens-after-restore.md) | 1 | 0 | Open and listed. The script's edge has no data folder | Its expected failure |
| [K45-edge-waits-for-bucket](bugs/K45-edge-waits-for-bucket.md) | 1 | 0 | Open and listed | Its expected failure |
| [speed-change-late-at-frozen-edge](bugs/speed-change-late-at-frozen-edge.md) | 1 | 0 | The machine, by inference. Six first frames took 637 to 714 ms. In three further runs, alone on four cores, all 18 took 422 to 466 ms | |
| [K2-grown-shard-serves-as-three](bugs/K2-grown-shard-serves-as-three.md) | 2 | 0 | A fix changed its steps: `grow` waits for the dead replica | `Growing.AnEmptyDiskAnOldCopy…` and `WaitsForAReplicaThatIsAway…`. **As strict**, but simulated. Both passed at efe1e2ed |
| [killed-sweep-leaves-video-in-bucket](bugs/killed-sweep-leaves-video-in-bucket.md) | 2 | 2 | A fix changed its steps: a false date begins no deletion | `test_a_teachers_removal_is_finished_after_a_studio_was_killed_in_it`. **As strict**, by reading. The bug's file names only a test that kills no studio in a deletion |
| [erase-leaves-expired-students-id](bugs/erase-leaves-expired-students-id.md) | 2 | 0 | A fix changed its steps: a jump of the clocks expires nothing | `ErasureOnDisk.LeavesNoTraceOfAStudentWhosePlacesHadExpired`, which passed at efe1e2ed. **Narrower**: it has one real disk, and neither the command nor a shard. 9054e5e5 then added a test with both, which is **as strict**, by reading |
| [upgrade-replaces-unedited-config](bugs/upgrade-replaces-unedited-config.md) | 2 | 2 | The fix deleted `packaging/conffiles`, which the script reads | `tests/shipping/package_test.sh`. **Narrower**, by reading: it uses the real dpkg, but leaves out `postinst`, which now installs the config, and upgrades no running cluster. 9054e5e5 then added `postinst`, and the two are **as strict** about the config, by reading |
| [resumed-upload-joins-two-files](bugs/resumed-upload-joins-two-files.md) | 2 | 2 | It needs a part of an upload, but closing the page ends the browser's throttling. In one further run each, the whole file arrived at efe1e2ed, and 99% at 69cf4110 | "an upload begins anew if one byte differs". **Stricter** about the bytes, by reading. It closes no page |

An exit code of 0 does not always mean that nothing is left:

| Script | What it still saw |
|---|---|
| [K25-spent-link-served-without-quorum](bugs/K25-spent-link-served-without-quorum.md) | A spent link got 25 frames of a hidden lecture before it was cut off. The script allows 100 |
| [K31-one-pass-takes-reserve-on-each-edge](bugs/K31-one-pass-takes-reserve-on-each-edge.md) | Two copies of a pass got 30 and 40 frames. The script allows 50 |
| [drain-stacks-key-frames](bugs/drain-stacks-key-frames.md) | Three violations of the rate. The script allows four |
| [K17-position-past-the-end-is-kept](bugs/K17-position-past-the-end-is-kept.md) | The same behaviour. The manual changed |

## The audit

`tests/audit/audit.py --jobs 2 --scale 0.4 --seed 90417` ran once at efe1e2ed, without `--web`. Each scenario had three or four cores, and `burst` had seven. One at a time at a larger scale did not fit in the time.
The machine's 32 cores had a load average of 20 to 249. There were 104,454 starts and 86 million frames.
To tell the product from the machine, six failed scenarios ran once more, alone on seven cores. *Lag* is the load generator's worst.

| Scenario | Violations | Lag, ms | Second run | Cause |
|---|---|---|---|---|
| `overload-faults`, `link-cuts` | 3 and 1 retries came early | 82, 55 | None | **The player and the protocol's text disagree.** Since 1dc9a4fe, a refused resume is asked again as soon as another edge [takes over the viewer's place](bugs/paused-victim-loses-place.md). The protocol says to wait for `retry_ms`. By reading, and from the record of `overload-faults` |
| `tickets` | In 4 of 8 races, a device's first place was not listed | 65 | See below | The audit's devices left a ticket unanswered. None of those places was acknowledged |
| `burst` | 2,393 starts, 1,007 of the rate, 16 of saving, 12 refusals with room, 2 reconnects | 586 | None | **Not traced.** The cores were probably too few. But 69cf4110 had only 100 starts and 2 of the rate, in one run of the same size with a lag of 672 ms |
| `tls-cuts` | 523 of resuming, 7 starts, 2 of the rate, 1 stampede | 300 | **One start of 619 ms**, 0.8 s after an edge went mute | Mostly the machine, by inference. The late start is not traced |
| `just-stranded` | The fault missed the class, and 17 streams became 22 | 86 | **It missed the class again**, with no other violation | Not traced. At this size and seed it does not test what it should |
| `zone-cut` | 1,048 of the rate, 481 of resuming, 194 starts, 3 refusals, 2 of a server's cap | 630 | Kept | The machine, by inference: it began before the fault. The caps are not traced |
| `resume` | 56 of the rate, 1 start, 1 slow save | 354 | Kept | The machine, by inference |
| `old-control` | 6 of the rate | 232 | Kept | The same |
| `compound` | One start of 539 ms | 97 | Kept | Not traced |

A copy of `tickets` that logs each answer, and does not stop at a missing place, ran once with each of efe1e2ed and 69cf4110, at a scale of 0.2.
With the first, the same four races lacked places, only in their first turn, and each of those had been answered with a ticket. 69cf4110 listed them all.

We later compared `burst` at a scale of 0.3 on eight cores of the busy machine, in turns. 0cac04eb had 477 and 475 late starts, and 69cf4110 had 442. Its second run was cut short.
The rate broke 11 and 4 times against once, and 14 and 4 viewers left a healthy edge against one. So both fail at that size, and a small regression is not ruled out.

While a link settled, `shedding`, `letting-go` and `letting-go-unsaved` had 1,553, 6,894 and 6,805 violations, which the audit counts apart. Two drains missed their aim.

## An upgrade, and a record of clients

Two other independent testers (models) ran these at 183d501c.

A running 69cf4110 with 100 viewers was upgraded five times: twice with a folder, and three times with a bucket. No run had a violation or a refusal, and places, erasures and figures were whole in all.
One check of an upload failed in the first run with a bucket, for a cause that was not recorded. In the next two that lecture was refused just after its upload was done, and played within the 3 s that the tester then allowed.
Zones, a proxy, open tabs and the units under systemd were not tried.

Six runs of 104 to 409 devices had single faults, two upgrades, and lost quorums in zones and behind both proxies. Their record had no wrong or skipped frame, no lost acknowledged place, and no erased place that came back.
**It settles neither the rate nor the start**, as the recorder stalled for up to 840 ms, and it did not judge promise 5. Recoveries behind HAProxy took over 3 s during those stalls.
The run behind nginx flagged 107 rewinds, of which two were traced: [a bug](bugs/busy-page-sends-back.md), and a mistake of the tester's checker.

[The new seeds](last-seeds.md) and [the shortened nights](cost-of-the-fixes.md) are apart. No whole night was run.

## Changed tests

These verdicts come from reading.

| Change | As strict? |
|---|---|
| 2c1a7462 deletes the expected failure of [K33](bugs/K33-flood-of-requests.md) | **No.** It raced the server's loop, but nothing replaces it, so an open bug has no test. 87c53e0c then added one whose order no thread's speed decides, which is **as strict** |
| 8444b100 waits 22 s in `studio.test.ts` before it reads the figures | **Not quite.** It expects the same figures, but no longer shows that an open editor gets them by its own refresh. The wait is a guessed time, and a reading that comes too early fails for good |
| 500eb75c allows under 100 rewinds in `AnEdgeWhoseLinkCollapses…` | **Yes**, as there was no bound. But about 50 went back before [the fix](bugs/K8-own-outage-sends-back.md), so undoing that would pass. 9aa080fa then lowered it to six, which guards the fix |
| 7699cb61 has the devices of the audit's `tickets` save again after a ticket | **Yes**, for acknowledged places, and it asserts the same. It no longer demands that a claim is listed before its ticket is answered, which 69cf4110 did and no promise asks |
