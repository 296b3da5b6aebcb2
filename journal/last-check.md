# The last check of the fixes to 0.5.0

An independent tester (a model), who wrote none of the product, ran it. Every run is here.

**Of 183 scripts that showed a bug at 69cf4110, 173 exit 0 at 183d501c, and so do 180 of their controls.**
Four show bugs that the README lists as open. One was late on busy cores. Five gave no result.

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
| [erase-leaves-expired-students-id](bugs/erase-leaves-expired-students-id.md) | 2 | 0 | A fix changed its steps: a jump of the clocks expires nothing | `ErasureOnDisk.LeavesNoTraceOfAStudentWhosePlacesHadExpired`, which passed at efe1e2ed. **Narrower**: it has one real disk, and neither the command nor a shard |
| [upgrade-replaces-unedited-config](bugs/upgrade-replaces-unedited-config.md) | 2 | 2 | The fix deleted `packaging/conffiles`, which the script reads | `tests/shipping/package_test.sh`. **Narrower**, by reading: it uses the real dpkg, but leaves out `postinst`, which now installs the config, and upgrades no running cluster |
| [resumed-upload-joins-two-files](bugs/resumed-upload-joins-two-files.md) | 2 | 2 | **Unexplained so far.** A page that was closed at 30% of an upload left no partly stored upload | "an upload begins anew if one byte differs". Stricter about the bytes, but it closes no page |

An exit code of 0 does not always mean that nothing is left:

| Script | What it still saw |
|---|---|
| [K25-spent-link-served-without-quorum](bugs/K25-spent-link-served-without-quorum.md) | A spent link got 25 frames of a hidden lecture before it was cut off. The script allows 100 |
| [K31-one-pass-takes-reserve-on-each-edge](bugs/K31-one-pass-takes-reserve-on-each-edge.md) | Two copies of a pass got 30 and 40 frames. The script allows 50 |
| [drain-stacks-key-frames](bugs/drain-stacks-key-frames.md) | Three violations of the rate. The script allows four |
| [K17-position-past-the-end-is-kept](bugs/K17-position-past-the-end-is-kept.md) | The same behaviour. The manual changed |

## Changed tests

These verdicts come from reading.

| Change | As strict? |
|---|---|
| 2c1a7462 deletes the expected failure of [K33](bugs/K33-flood-of-requests.md) | **No.** It raced the server's loop, but nothing replaces it, so an open bug has no test |
| 8444b100 waits 22 s in `studio.test.ts` before it reads the figures | **Not quite.** It expects the same figures, but no longer shows that an open editor gets them by its own refresh. The wait is a guessed time, and a reading that comes too early fails for good |
| 500eb75c allows under 100 rewinds in `AnEdgeWhoseLinkCollapses…` | **Yes**, as there was no bound. But about 50 went back before [the fix](bugs/K8-own-outage-sends-back.md), so undoing that would pass |
