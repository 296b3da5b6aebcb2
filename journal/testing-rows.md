# An independent test of rows

An independent tester (a model), who wrote none of the code, listed what the manual promises about places, and tried each on real nodes. Its client was written from `docs/protocol.md`, and recorded every message.
The machine was crowded, so answers were judged and times were not.

## Promises and results

| Promise | Tried | Result |
|---|---|---|
| An acknowledged place outlasts crashes, and a press goes first | Random visits under faults, below | No acknowledged first place was lost or out of order |
| A viewing replaces only its own place and its source | The same, with up to five browsers | **Open:** [a place that was pushed out returns](bugs/pushed-out-place-returns.md), and [so does a replaced one after a replica's freeze](bugs/woken-replica-revives-places.md) |
| A glance pushes out only glances | The same, and five links and three reloads in Chromium | [Broken with five stored places](bugs/glance-unseats-first-place.md), and fixed |
| Watched begins at nine tenths, and stays | 899 and 900 frames of 1,000 on two devices, HLS at double speed, a restore, a new recording | [An old page took it away](bugs/old-page-unwatches-new-recording.md). Fixed |
| A client that follows the protocol of 0.6.0 works | Earlier testers' clients | [`epoch` was missing](bugs/kept-answer-lacks-epoch.md). Fixed |
| An erasure is final, and a playing device saves nothing until a press | Over WebSocket and HTTP, in Chromium, and through restores | Held |
| Saves over HTTP | 12 bad requests, six extreme values, no store, and a pause of HLS with no quorum | Held. A run that ends before it begins is ignored, not refused |
| A restore changes nothing in a sound store, and fills a new one | Under load, after the loss of every disk, twice over, and from a backup of 0.6.0 | Held, but for the first open bug |
| Empty replicas found no store, and `found` refuses beside one | Five emptied disks, a live store, and one that awaited its format | Held. Places were "unknown" meanwhile, never "none" |
| The format gate | `raise-format` with two old replicas and with a dead one. `accept-loss`, `erase`, `export` and `backup` before it | Each failed and changed no place. [`status` gave wrong advice](bugs/status-advises-loss-in-upgrade.md). Fixed |
| An upgrade loses no place | Three pages of 0.6.0 in Chromium: one playing, one paused, and one that paused while saving had stopped | Held, and no frame was repeated. [A lecture that was half done was never watched](bugs/upgrade-denies-watched.md). Fixed |

Two small things were left. `status` says "no answer" of a replica that runs 0.6.0, where `raise-format` names the release.
And each erasure is dated a second after the student's latest record. So after two erasures within a second or so, a press just after them can be taken for an earlier one, and must be repeated.

Not tried: retention, trims, several shards under the random visits, a real loss of power, proxies, zones, and browsers other than Chromium.

## Random visits

Twelve students at a time opened links, continued from offered places, pressed Play in older tabs, played on and were erased. A third of the viewings saved over HTTP. After each save, the offered places and Watched were compared with what the student had done.
There were five replicas and two edges. Every few seconds replicas were killed, frozen or emptied, an edge was killed, or the store was backed up and restored.

| Run | Saves | Erasures | Flags |
|---|---|---|---|
| No faults, before the fixes | 2,248 | 45 | 43 for a real place that was no longer offered. Ten more were the checker's mistake: a glance may push out a glance |
| All faults | 7,434 | 149 | 20. Twelve were traced: nine came within 0.3 s of the waking of two frozen replicas, and three after a double erasure |
| No freeze of just two replicas, and one erasure a student | 7,189 | 132 | None |

The last two runs count the first open bug apart: 237 and 266 times. Their students have far more places than real ones.

An earlier tester's checker ran 55 web and plain players, for 50 s each with no quorum, with two replicas failing, and with every process killed. All three held, over 3,095 lists of places.

## Earlier testers' scripts

40 were run. Their rigs were adapted to run `positions found`, or `accept-loss` for one emptied shard, and to allow an open etcd and plain text. Most ran before the fixes above.

| Result | Scripts |
|---|---|
| Right, of `leads` | `K16-sitting-in-outage-goes-second`, `K17-position-past-the-end-is-kept`, `K28-outdated-ledger-revives-erased-student`, `K3-restore-pushes-out-live-place`, `K4-edge-takes-retired-machines-store`, `added-shard-lacks-first-issuer`, `closing-drops-unsaved-progress`, `refilled-shard-forgets-first-issuer` |
| Right, of `operator` | `clock-step-erases-later-saves`, `clock-step-revives-erased-student`, `nightly-backup-lacks-ledger`, `reloads-evict-restored-place`, `removed-shard-pages-for-a-day`, `restore-drops-places-silently`, `restore-undoes-sign-out` |
| Right, of `record` | `K13-frozen-after-overload-goes-on-unsaved`, `K14-sent-back-with-healthy-store`, `K15-own-outage-revives-old-place`, `K51-reset-zone-stays-unsaved`, `K62-continue-refused-in-short-pause`, `K8-own-outage-sends-back`, `K9-pause-overwritten-by-rewind`, `continued-place-overwritten-with-zero`, `cut-off-pair-sends-viewers-back`, `old-no-quorum-answer-sends-back`, `superseded-viewing-is-sent-back`, `two-saves-get-tickets-for-ever` |
| Right, of `store` | `brief-clock-jump-deletes-untouched-places`, `failed-syncs-stop-shard`, `fast-clock-evicts-newest-place`, `hung-disk-blocks-catching-up`, `mended-slow-clock-erases-fresh-saves`, `read-during-clock-jump-loses-place`, `rival-saves-get-no-quorum`, `torn-last-writes-stop-shard`, `two-damaged-logs-lose-a-save` |
| Shows its bug, as in 0.6.0 | `K1-two-old-disks-lose-a-save` |
| **Shows its bug, and is right in 0.6.0** | `K44-restart-beside-dead-replica-stops-saving`, which is now [a limit of three replicas](bugs/K44-restart-beside-dead-replica-stops-saving.md) |
| No result, as in 0.6.0 | `K2-grown-shard-serves-as-three`, `erase-leaves-expired-students-id` |

`fast-clock-evicts-newest-place` and `rival-saves-get-no-quorum` gave no result until `epoch` was mended.
