# The testers' scripts, before 0.7.0

An independent tester (a model), who wrote none of the product, ran them. Every run is here.

**Of 204 scripts that once showed a bug, 196 exit 0 at 8b048f88.** Four show limits of the design, and four gave no result.
One of those limits is new since 0.6.0: [K44](bugs/K44-restart-beside-dead-replica-stops-saving.md). No script showed a new loss, wrong answer or open door.

Earlier testers (models) wrote them. Exit code 0 means right, 1 that the bug shows, and 2 no result. Only those of open bugs are in this repository.
The 183 of [the last check](last-check.md) have 175 right, as at 0.6.0: K26 is now right, one more now gives a result, K44 shows again, and one had its set-up refused.
The 21 that showed faults of 0.6.0 in sign-in, the store, search, buckets and ingest are all right. The scripts for sick nodes were no part of this check.

## What had to change

Redesigns have changed many steps, so copies were adapted. What each judges is the same.

| Of the 196 | Count | What was done |
|---|---|---|
| Unchanged | 40 | |
| Only [the new set-up](../CHANGELOG.md) | 150 | `positions found`, `lectures begin`, `--not-restored`, `data` folders, `platform.deployments`, the two settings that allow an open etcd and plain text, and links that are made as links and exchanged for a sign-in |
| More | 6 | Below |

| Script | Change | Why |
|---|---|---|
| `paused-page-overrides-later-progress` | The phone plays the whole lecture, where it jumped to the end | A jump no longer gives Watched. Before this change it exited with 1 |
| `K52-frozen-ingest-holds-up-writers` | The ingest is stopped at the call that asks for other users of the drafts | It no longer takes the lock at which it was stopped |
| `killed-sweep-leaves-video-in-bucket` | The week ends by an edit of `waits/lectures` | A false date begins no deletion. It gave no result at 0.6.0 |
| `studio-takes-spent-link` | Its set-up expects `only_a_link`, and not `used_link` | A studio now takes no link at all |
| `added-shard-lacks-first-issuer`, `refilled-shard-forgets-first-issuer` | `accept-loss` after a shard loses every disk | Empty replicas wait for their disks |

While the copies were adapted, 21 runs of 17 scripts gave no result for want of one of these steps. The first pass below counts each script once its steps were right.

**Four scripts can exit 0 for the wrong reason.** Unchanged, `K5`, `K6` and `K22` take an ingest that lacks `--not-restored` for a refusal of their bad file.
`other-deployment-gets-course` would get 401 with any launch's link, unless it signs in first. All four count among the 150. The other 161 unchanged scripts gave no result.

## The runs

The machine has 32 cores, and its load average was 30 to 100. The scripts were written for four cores each.

| Pass | Commit | Scripts at once | Right | Bug | No result |
|---|---|---|---|---|---|
| First | 5d30f335 | Mostly ten on five cores, and three on busy shared ones | 190 | 7 | 7 |
| Second, of 149 scripts | a5fa133f | Five on five cores, and three on shared ones | 141 | 5 | 3 |
| Last | 8b048f88 | Two on four cores for zones, capacity and recovery, and four for the rest. 29 ran on shared cores | 196 | 4 | 4 |

These did not exit 0 in some pass. Controls leave the trigger out, and ran once at 5d30f335.

| Script | First | Second | Last | Control | Why | What stands in for it |
|---|---|---|---|---|---|---|
| [K1-two-old-disks-lose-a-save](bugs/K1-two-old-disks-lose-a-save.md) | 1 | 1 | 1 | 0 | A limit, as at 0.6.0 | Its expected failure |
| [K21-killed-edge-loses-figures](bugs/K21-killed-edge-loses-figures.md) | 1 | 1 | 1 | 0 | The same | Its expected failure |
| [K45-edge-waits-for-bucket](bugs/K45-edge-waits-for-bucket.md) | 1 | 1 | 1 | 0 | The same | Its expected failure |
| [K44-restart-beside-dead-replica-stops-saving](bugs/K44-restart-beside-dead-replica-stops-saving.md) | 1 | 1 | 1 | 0 | **It was right at 0.6.0.** That fix could serve an old layout, and was removed. It is now a limit of three replicas | `FiveReplicas.AShardWithADeadReplicaSavesOnWhenASecondRestartsUnlessItHasOnlyThree`, which passed at 8b048f88 |
| [K2-grown-shard-serves-as-three](bugs/K2-grown-shard-serves-as-three.md) | 2 | 2 | 2 | 0 | As at 0.6.0: `grow` waits for the dead replica | `Growing.AnEmptyDiskAnOldCopy…` and `WaitsForAReplicaThatIsAway…`, which are simulated. Both passed at 8b048f88 |
| [erase-leaves-expired-students-id](bugs/erase-leaves-expired-students-id.md) | 2 | 2 | 2 | 0 | As at 0.6.0: a jump of the clocks expires nothing | `StoreProcesses.AnErasureLeavesNoTraceOfAStudentWhosePlacesHadExpired`, which passed at 8b048f88 |
| [upgrade-replaces-unedited-config](bugs/upgrade-replaces-unedited-config.md) | 2 | 2 | 2 | 2 | It needs the program of 0.4.0, and a list of conffiles that the fix deleted | `package_test.sh` and `maintainer_test.sh` in `tests/shipping`. This check ran neither |
| [streams-stay-away-from-idle-home](bugs/streams-stay-away-from-idle-home.md) | 0 | 0 | 2 | | One of its 117 viewers was refused in the set-up. One further run exited with 0 | [An open bug](bugs/zones-refuse-just-before-full.md), by inference, which 0.6.0 has too |
| [K51-reset-zone-stays-unsaved](bugs/K51-reset-zone-stays-unsaved.md) | 1 | 0 | 0 | 0 | **Not traced.** It failed in 2 of 15 runs, both on full cores | [An open bug](bugs/reset-zone-unsaved-on-full-cores.md) |
| [K13-frozen-after-overload-goes-on-unsaved](bugs/K13-frozen-after-overload-goes-on-unsaved.md) | 1 | 0 | 0 | 0 | It failed in 3 of 8 runs, all on full cores, with 14, 11 and 1 viewers. One viewer of each was traced. Two still had video in the buffer, which [the promise excuses](../docs/promises.md) and the script does not. The third had not been admitted anywhere, and the script's process was seconds late, by inference | |
| [speed-change-late-at-frozen-edge](bugs/speed-change-late-at-frozen-edge.md) | 0 | 1 | 0 | | The machine, by inference. First frames took 1,266 to 1,511 ms beside browsers, 459 to 501 ms in a further run on shared cores, and 421 to 433 ms in the last pass | |
| `K7-copy-leaves-finished-upload` | 1 | 0 | 0 | 0 | An upload was not converted in time. Conversions have the lowest priority, and the cores were full, so this is the machine, by inference. A further run exited with 0 | |
| `copy-passes-damaged-original`, `one-unreadable-figure-stops-all-filing`, `open-editor-overwrites-colleagues-edit`, `woken-studio-revives-removed-lecture` | 2 | 0 | 0 | 0 | The same, for each | |

An exit code of 0 does not always mean that nothing is left:

| Script | What it still saw at 8b048f88 |
|---|---|
| [K31-one-pass-takes-reserve-on-each-edge](bugs/K31-one-pass-takes-reserve-on-each-edge.md) | Two copies of a pass got 35 and 50 frames, and 30 and 40 in the earlier passes. The script fails if both get over 50 |
| [K17-position-past-the-end-is-kept](bugs/K17-position-past-the-end-is-kept.md) | The same behaviour, which the manual describes |
| `K23-edge-without-director-serves-closed-lecture` | The edge sends no frame, but its reason is `edge_full`, as at 0.6.0 |

`K25-spent-link-served-without-quorum` and `drain-stacks-key-frames` had leftovers at 0.6.0, and now saw none.
Four scripts whose first output looked doubtful also ran once each with 0.6.0 and 5d30f335, and all eight runs exited with 0.
A resume in a full cluster took 420 to 434 ms with 0.6.0, and 254 to 277 ms with 5d30f335, which had three cores and not two.
