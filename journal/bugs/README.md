# Bugs

One file for each: who found it, how it showed, its cause, the fix, what that cost, and its test. [Speed](../cost-of-the-fixes.md) has the timings.

## Open, or mended with a reservation

| Bug | State |
|---|---|
| [With 50,000 viewers a zone's loss makes a few starts late, and one viewer had no frame for 5.4 s](a-lost-zone-makes-starts-late.md) | open |
| [Back signed a student out where the browser denies storage](back-signs-out.md) | fixed where [a cookie](../one-time-links.md) can be kept |
| [A backlog outlasts the shedding, and saves are late](backlog-outlasts-shedding.md) | open |
| [A blackout of 500 ms between nodes interrupts viewers](blackout-of-500-ms.md) | open |
| [A burst at a failure cost the rate 20 s later](brake-echoes-a-burst-twice.md) | open |
| [Browser tests failed with `TEST_BROWSER=firefox`](browser-tests-fail-in-firefox.md) | no fault of the product was found |
| [A small machine's budget refuses a crowd while its cores have room](budget-charges-fixed-work-to-viewers.md) | open |
| [A nearly full edge steers less, and the streams pass the bound](busy-edge-breaks-fraction.md) | fixed in simulation, narrowly. The real programs were not measured again |
| [Links and processors that hold less than they seemed to](capacity-that-vanishes.md) | open |
| [nginx did not pass over a studio that answered 503 to a POST](changes-never-pass-failing-studio.md) | partly fixed |
| [An edge whose link has collapsed gives no verdict while its viewers wait for their saves](choked-link-gets-no-verdict.md) | fixed in simulation. No real link was tried |
| [Crossing saves can push out another place than the rule says](crossing-saves-push-out-another-place.md) | open |
| [A network that delays packets is sent more of them](delays-make-more-packets.md) | open |
| [Draining an edge under a class on slides breaks the rate for good](drain-stacks-key-frames.md) | fixed, but for the window that holds the move |
| [A repeated pause at a fast clock brings back its replaced place](fast-clock-renews-a-pause.md) | fixed, but on a replica that has missed the save that gave the row its rank |
| [A tab that is opened from another site's frame is not signed in](frames-new-tab-is-signed-out.md) | open |
| [A restore reused an id while half of the cluster was silent](half-down-cluster-reuses-id.md) | fixed, but for a limit: an id that only the director has heard is lost with it, unless its command left a note in a node's `data` folder |
| [A lone edge's halved link stays full, and a few who are shed never hear it](halved-link-strands-viewers.md) | fixed in simulation, and kept in the few real runs that were made. See [the fix](halved-link-strands-viewers.md#the-fix). Those who stay [still lose the rate](K17.md) at first |
| [Standbys move more often than a first test allowed](heirs-change-often.md) | open |
| [A hung disk could stall a stream server's sending thread](hung-disk-may-stall-sending.md) | open, and never seen |
| [An edge that was cut off from the store left its viewers unsaved, if there was no director or no room](K12.md) | fixed, wherever a stream server reaches the store |
| [K16: a link whose rate nobody stated fills, and playing viewers lose the rate](K16.md) | open |
| [K17: a link or a core that halves costs everyone on it the rate](K17.md) | open |
| [K19: refusals are late when newcomers come faster than an edge shakes hands](K19.md) | open |
| [The web player's starts near a frozen edge](K20-web-player.md) | partly fixed |
| [Starts miss 500 ms near a failure](K20.md) | fixed, but for [K20-web-player](K20-web-player.md) |
| [About one fresh seed in 2,000 fails](K22.md) | a tally. Each seed has its own file and state |
| [A window holds too many frames after a queue vanishes, or after a burst](K23.md) | partly fixed |
| [K24: multicast broke the rate with 20,000 viewers](K24.md) | open |
| [K25: no release night has passed on separate machines](K25.md) | open, and carried on in [stolen-time-breaks-promises](stolen-time-breaks-promises.md) |
| [K26: the rate breaks past one delay of 250 ms in 10 s](K26.md) | open |
| [An outdated ledger brought an erased student back](K28-outdated-ledger-revives-erased-student.md) | fixed, unless the operator confirms an outdated copy |
| [K29: a start waits behind a failure's handshakes at a busy proxy](K29.md) | open |
| [`renditions.test.ts` let a slow link pass for a dead edge for 3 s](K30-renditions.md) | no bug |
| [K30: tests that were loosened after a failing run](K30.md) | fixed, but for the stall that the ten-slot seeds still find |
| [K31: promise 5's bounds rose to pay for the rate budget](K31.md) | no bug |
| [A flood of requests keeps newcomers waiting](K33-flood-of-requests.md) | open |
| [Edges whose processors are full stay collapsed](K39-cluster-stays-collapsed.md) | open, and much milder in simulation. The run that showed it was not repeated |
| [1,000 nodes that start at once on four cores form no cluster](K41-thousand-nodes-start-at-once.md) | open |
| [A herd on slides takes more streams than simulated, and some start late](K57-herd-on-slides.md) | open |
| [One costly second closes a young node](K60-one-costly-second-closes-young-node.md) | fixed, but for the first three seconds |
| [A crowd that left at once cost those who stayed the rate](K78-crowd-leaves-at-once.md) | open |
| [With no quorum, a student's own outage sent them back](K8-own-outage-sends-back.md) | partly fixed |
| [A start is late while the first six edges of its route are frozen](K80-start-behind-frozen-edges.md) | open |
| [Of two zones, the one with most replicas freezes, and its viewers go back late](K86-larger-of-two-zones-freezes.md) | open |
| [With one replica dead, a second that restarts never serves](K9.md) | mended by [five replicas](../five-replicas.md). It stays a limit of three |
| [Seed 1414372: "5 s of play without a save"](K90-seed-1414372.md) | not a bug of the product |
| [On a slow link the picture froze about 11 s after a start or seek](K95-late-freezes-on-weak-links.md) | partly fixed |
| [When slots are lost, the newest viewers are not the first to go](large-audiences-before-earlier-viewers.md) | open |
| [Three small leftovers of admission](leftovers-of-admission.md) | open |
| [Under a light load, all edges gather their streams on one machine](light-load-gathers-on-one-machine.md) | open |
| [Zones that keep their students near take more streams than promise 5 allows](listed-zones-merge-apart.md) | open |
| [A stall of half a second or more was followed by a window with too many frames](long-stall-overfills-a-window.md) | fixed, but for stalls of over a second |
| [Lossy links to distant stream servers refuse starts of real video](lossy-links-refuse-starts.md) | open |
| [A viewer whose stream has merged can be handed back to an earlier edge](merged-viewers-are-handed-back.md) | open |
| [An audience in three renditions passes the tightest bound on streams](mixed-renditions-pass-the-bound.md) | open |
| [`<i>` in an MP4 subtitle track is shown as text](mp4-track-tags-shown.md) | no bug |
| [`national` collapses on one machine of 32 cores, and those who already play lose the rate](national-collapses-on-one-machine.md) | open |
| [Nodes on one machine each booked the same idle cores](nodes-book-the-same-cores.md) | partly fixed |
| [With one of three replicas dead, an interrupted `replace` and an orderly restart stopped the shard](open-vote-stops-orderly-restart.md) | fixed, if both replicas had voted |
| [An overload outlasted its cause](overload-outlasts-its-cause.md) | partly fixed |
| [An edge's own stalls marked its viewers' paths as rough](own-stalls-mark-paths-rough.md) | partly fixed |
| [A pass is good for any viewing of that student and lecture](pass-serves-another-viewing.md) | fixed on one edge. [Across edges](K31-one-pass-takes-reserve-on-each-edge.md) it was mended later |
| [In a tab that was open at an erasure, a later sitting was dropped if it ended during a stall of the store](pause-after-erasure-is-dropped.md) | fixed, for players that send `stamp` |
| [Play just after a paused seek can leave the first 10 s short of frames](play-just-after-paused-seek.md) | open |
| [Two differences between the players, and what nobody had tried in a browser](players-differ.md) | no bug |
| [After a proxy's restart, viewers wait for their handshakes](proxy-restart-waits-for-handshakes.md) | open |
| [A restore that asked about clocks left used links open](question-leaves-links-open.md) | fixed, and in no release |
| [On full cores, a zone whose links are reset can stay unsaved](reset-zone-unsaved-on-full-cores.md) | open, and not traced |
| [A restore reused the id of a lecture that no node had seen](restore-reuses-id-that-no-node-saw.md) | fixed, but for a limit: a lecture that is added and lost while its writer reaches no node and no node's disk |
| [A rush is refused slots that merges have just freed](rush-refused-just-freed-slots.md) | open |
| [A newcomer is refused for slots long after the faults](seed-1202537.md) | not reproduced |
| [Viewers go back while three returned replicas wait for a fourth](seed-1402572.md) | fixed, in the checker |
| [A start is late when a stream server and then its edge go deaf](seed-4401491.md) | not reproduced |
| [On a full server of ten slots, a booked viewer was let go and stalled](seed-6300.md) | fixed, but for a race between two edges |
| [Twelve viewers had 7.6% too many frames](seed-719281.md) | partly fixed |
| [A dead relay held up an edge for a second, and its victims went back](seed-91001687.md) | fixed for a relay that refuses the dial. One that is frozen or cut off still costs that second |
| [A refused seek left a scrubbing viewer with no stream](seed-91002500.md) | open |
| ["Continue from", or a paused seek and then Play, took 1 s on a clean 3 Mbit/s link](seek-then-play-starts-late.md) | fixed, if Play comes at once. [A later Play](still-delays-play.md) still waits |
| [Edges that share a machine each shook hands on eight threads](shared-machine-greets-with-too-many-threads.md) | partly fixed |
| [An edge on slow cores refuses stored video that a faster one carries](slow-cores-refuse-stored-video.md) | open |
| [Victims whose handshakes wait for full cores take too many streams](slow-handshakes-scatter-victims.md) | open |
| [Ten small faults of the pages](small-faults-of-the-pages.md) | partly fixed. The dashboard still names its busiest lectures by number |
| [After an edge's stall, a routine save can wait over a second](stalled-edge-answers-saves-late.md) | open |
| [Edges give new streams to a server that keeps stalling](stalling-server-is-used-again.md) | fixed, but for lectures from a bucket |
| [Play soon after a paused seek or a scrub waits behind the sharp picture](still-delays-play.md) | open |
| [Hosts that take much of a machine's time break the rate, and delay saves](stolen-time-breaks-promises.md) | open |
| [Two screens of one account that start together count as one pass](tabs-started-together-share-one-pass.md) | fixed for screens that start on one edge |
| [As a cut of the store heals, a ticket lists none of the student's places](ticket-lists-no-places.md) | fixed, in that the ticket says so |
| [A launch's token stayed in the browser's history](token-stays-in-history.md) | fixed, and later [for plain links](plain-link-stays-in-history.md) and tabs with no storage too |
| [Two rate violations among 5,000 viewers of real video](two-unexplained-violations-of-real-video.md) | open, and not traced |
| [Stored video costs more than in 0.6.0](video-costs-more.md) | open, and not traced |
| [The web player's record does not show an edge's call to ask again](web-record-lacks-calls.md) | open |
| [A young audience in zones passes the bound on streams](young-audience-in-zones-passes-bound.md) | open |
| [Three zones sometimes refuse a start just before they are full](zones-refuse-just-before-full.md) | open, and not traced |
| [With eight viewings of one lecture, a place is gone that the storm's checker expects](crowded-storm-drops-a-place.md) | fixed in 0.8.0, where [edges decide](../edges-decide.md). The rest of this page is as of 0.7.0 |
| [Stopping all edges together in an upgrade sent viewers back](edges-stopped-together-send-viewers-back.md) | fixed, if the last edge has room for all viewers |
| [The last seek of a held arrow key waits behind the lead-ins of the others](held-key-piles-lead-ins.md) | fixed for keys. Open for a script that seeks 30 times a second |
| [An edge whose packets are held keeps its viewers, if they watch one lecture](held-packets-name-no-edge-of-one-lecture.md) | partly fixed |
| [The first place's held-up pause beats a later pause](held-up-pause-beats-later-pause.md) | open |
| [A key file that is cut at a line's end throws students out](key-file-cut-at-line-end.md) | open |
| [Viewers who were let go kept the cores full](let-go-viewers-keep-cores-full.md) | partly fixed |
| [Nodes that shared a CPU quota counted on all the cores](machine-budget-ignores-quota.md) | fixed, and not run under a real quota |
| [A merge moved healthy viewers to a stream server that had fallen silent](merge-moves-viewers-to-frozen-server.md) | fixed from the moment at which the edge suspects the server, which is within 250 ms |
| [An old disk brought back a student who was erased under a fast clock](old-disk-shows-student-erased-under-fast-clock.md) | fixed for what the backup holds. For later saves, `restore` names the student |
| [After a loss of data under slow clocks, an earlier press of Play goes first](old-rank-beats-slow-clocks.md) | fixed in 0.8.0, where [edges decide](../edges-decide.md). A returned rank now counts only in a decided write, and not against a place that was saved since the loss. The rest of this page is as of 0.7.0 |
| [A lagging replica, or an edge that had just started with a wrong clock, can put the earlier place first](one-write-can-misorder-places.md) | fixed in 0.8.0, where [edges decide](../edges-decide.md). The rest of this page is as of 0.7.0 |
| [A place that was pushed out could return, and push out a later one](pushed-out-place-returns.md) | fixed in 0.8.0, where [edges decide](../edges-decide.md). The rest of this page is as of 0.7.0 |
| [Clocks that step back can misorder two places behind the first](race-177.md) | open |
| [After an outage of the store, a paused tab's retry brought back a replaced place](retried-pause-revives-place.md) | fixed in 0.8.0, where [edges decide](../edges-decide.md). The rest of this page is as of 0.7.0 |
| [Hung disks that end the quorum keep victims waiting](seed-3971.md) | open |
| [Victims went back at a severed edge, though the store had its quorum](seed-91021157.md) | fixed while the player knows of a working edge that reaches the store |
| [With no quorum, the last edge sends its victims to a failed one](seed-94015451.md) | fixed where the failed edge had already failed that viewer |
| [A zone cannot tell a cut from the other zones' death](severed-or-alone.md) | partly fixed |
| [A node that kept stalling or crashing kept its load, and nothing named it](sick-nodes-keep-their-load.md) | partly fixed |
| [When a link slowed sharply, the player stayed at 720p](slowed-link-keeps-large-picture.md) | partly fixed |
| [A place that 0.7.0 had forgotten can come back after the upgrade](upgrade-sets-no-floor.md) | open |
| [A waiting crowd on a slow link delays a failure's victims](waiting-crowd-delays-victims.md) | no longer shows, and no cure is known |
| [With no quorum, an old excuse can let a victim go on unsaved](web-seed-1260.md) | open |
| [A replica that woke from a freeze brought back replaced places](woken-replica-revives-places.md) | fixed in 0.8.0, where [edges decide](../edges-decide.md). The rest of this page is as of 0.7.0 |

## Limits of the design

| Bug | State |
|---|---|
| [Two old disks of five answer without an acknowledged save](K1-two-old-disks-lose-a-save.md) | a limit |
| [A killed edge loses its notes on viewings](K21-killed-edge-loses-figures.md) | a limit |
| [A browser that restores its tabs stays signed in](K27-restored-tabs-stay-signed-in.md) | a limit |
| [An erasure does not reach earlier backups, `set-aside` files or dead disks](K29-erasure-misses-copies.md) | a limit |
| [With one of three replicas dead, an orderly restart of another stopped the shard](K44-restart-beside-dead-replica-stops-saving.md) | a limit of three replicas, as [for a crash](K9.md). Five outlast it |
| [An edge that starts without its bucket plays nothing](K45-edge-waits-for-bucket.md) | a limit |
| [An unused link waits at an edge that is cut off](K50-unused-link-waits-in-a-cut.md) | a limit. Otherwise open, by design |
| [The upgrade from 0.4.0 stops saving](K68-upgrade-stops-saving.md) | a limit |
| [A player that sped up from its buffer without a yes stood still for good](old-player-speed-stalls.md) | a limit of the player of 0.3.1. Otherwise fixed in today's players. Open for those of 3915fcf |
| [A key of the operator's own that looks cut short stops an upgraded node](own-key-stops-upgrade.md) | a limit. Otherwise partly fixed |
| [After an upgrade, old summaries stayed but `export` hid them](upgrade-keeps-expired-summaries.md) | a limit. Otherwise partly fixed |
| [The upgrade from 0.5.0 voids links to copies](upgrade-voids-download-links.md) | a limit of links from 0.5.0, which last six hours. Otherwise fixed, except for a resumed download that proves nothing |
| [Viewers went back in zone faults on full processors](K11-zone-fault-on-full-cores-sends-back.md) | a limit |
| [With no quorum, players of 0.5.0 and earlier go back although nothing has failed](K12-old-players-go-back.md) | a limit of players up to 0.5.0 |

## Mended

- [An interrupted `replace` was carried out by the next one, and stopped a shard](abandoned-replace-returns.md)
- [`add-shard` gave earlier erasures no copy](add-shard-copies-no-erasure.md)
- [`add-shard` deleted positions that the new shard had lost](add-shard-loses-copied-keys.md)
- [`add-shard` with one bad new node stopped saving for half of the students](add-shard-with-one-cut.md)
- [A new shard did not know the first issuer](added-shard-lacks-first-issuer.md)
- [Back past another page of the same site is still signed in as the last student](back-past-another-page-signs-in-last-student.md)
- [Back brought the last student's sign-in out of the browser's cache](back-restores-last-student.md)
- [After Back, the place came from the browser's cache](back-shows-cached-place.md)
- [In Chromium, Back after the next student's launch was still signed in as the last](back-signs-in-last-student.md)
- [Back within one page still used another course's token](back-uses-other-course.md)
- [Back to one course's lecture used another course's token](back-uses-other-courses-token.md)
- [With storage denied, Back showed the last student's page](back-without-storage-shows-last-student.md)
- [The first step of an upgrade hung, and advised founding an empty store](backup-before-upgrade-advises-founding.md)
- [A sign-out from 0.5.0 or another machine never reached the ledger, so a restore undid it](backup-leaves-sign-out-off-ledger.md)
- [The nightly backup passed although its ledger was lost](backup-passes-with-lost-ledger.md)
- [A backup made an outdated ledger pass](backup-vouches-for-outdated-ledger.md)
- [One bad cue dropped a whole MP4 subtitle track](bad-cue-drops-mp4-track.md)
- [A table with a damaged index was salvaged as empty](bad-index-empties-table.md)
- [An unreadable write-ahead log defeated the salvage](bad-sector-in-wal.md)
- [The bar pushed its last buttons out of sight](bar-hides-buttons.md)
- [A stream server that starts on an empty folder counted as the reserve](bare-mount-counts-as-reserve.md)
- [Before the first lecture, a bare mount point passed for the library](bare-mount-point-begins-library.md)
- [Files that were chosen together were listed in another order](batch-is-shuffled.md)
- [A lecture in the bin at an upgrade gave its figures to a new recording](binned-lectures-old-figures-move.md)
- [A pause just after leaving the sound alone left the picture black](black-picture-after-sound-alone.md)
- [A blackout of 250 ms now and then made a stream server give up a healthy edge](blackout-silences-edge.md)
- [Speeding up from the buffer used up the edges' reserve](booked-speed-eats-reserve.md)
- [A booking gave a newcomer to a full cluster a pass](booking-mints-pass.md)
- [Five seconds of a fast clock deleted places for good](brief-clock-jump-deletes-untouched-places.md)
- [A stream server's brief silence was answered with `no_slot`](brief-silence-says-no-slot.md)
- [Nodes kept a bucket's old address, and a silent name server stopped every request](bucket-address-is-never-renewed.md)
- [Two tests of the studio gave up waiting for a conversion](bucket-conversion-timed-out.md)
- [A bucket's errors marked an upload done, with no lecture](bucket-errors-finish-upload-without-lecture.md)
- [A class on a slide that leaves its buffers together escaped the booking of key frames](buffered-class-piles-key-frames.md)
- [Students who sped up from their buffers overfilled a stated link](buffered-speed-overfills-link.md)
- [On a busy processor the picture skipped, and played on in a pause](busy-laptop-plays-on-in-pause.md)
- [With no quorum, a page that was busy for 1.2 s went back](busy-page-sends-back.md)
- [A stream server that started on a full disk played nothing](cache-dead-after-full-disk.md)
- [A deleted cache folder stopped a stream server for good](cache-folder-deleted.md)
- [A calm, silent second take was lost after a moving one](calm-second-take-lost.md)
- [A 1.5 s outage of one campus cut an edge's room from 7,400 viewers to 34](campus-outage-sheds-edge.md)
- [One click destroyed a colleague's upload](cancel-destroys-colleagues-upload.md)
- [A cancelled upload's key gave a dead address](cancelled-key-gives-dead-upload.md)
- [A cancelled upload left a part for good](cancelled-upload-leaves-a-part.md)
- [Two kinds of caption file cost the square of their size](caption-files-cost-their-square.md)
- [A caption track was stored under a language that the studio then refused](caption-track-cannot-be-deleted.md)
- [Caption tracks had no limit, and filled an edge's memory](caption-tracks-have-no-limit.md)
- [Accepted captions could not be read back](caption-words-read-as-times.md)
- [Spanish captions replaced the English ones](captions-replace-other-language.md)
- [A second caption file replaced the first with no question](captions-replaced-unasked-under-alias.md)
- [A click on a card took over 500 ms to the first picture](card-click-starts-late.md)
- [While the edge that served the page is frozen, every lecture that it opens starts late](card-starts-late-with-silent-home-edge.md)
- [The catalogue was stuck on the edge that had served it](catalogue-stuck-on-dead-edge.md)
- [Two changes to the C++ player's reports let breaches pass the checker](checker-excused-by-players-reports.md)
- [After Choose and "Stay", no button answered the platform again](choose-is-dead-after-staying.md)
- [A class that started at once on moving video lost the pace](class-at-once-outruns-delay.md)
- [In a large, full cluster, a class could not reach the reserve](class-cannot-reach-reserve.md)
- [After its cache was deleted, a stream server could not restart without the bucket](cleared-cache-cannot-restart.md)
- [One click consented to an offer that it had raised itself](click-consents-unseen.md)
- [One studio's wrong date deleted lectures and uploads](clock-jump-deletes-lectures.md)
- [With a bucket, a jump of the wall clock stopped playback](clock-jump-starves-bucket-streams.md)
- [After a clock jump and a reboot, victims bounced between edges](clock-jump-stops-rewind.md)
- [An edge that restarted with no director judged passes by its wall clock](clock-jump-voids-passes.md)
- [A restore deleted later saves of a student who was erased under a fast clock](clock-step-erases-later-saves.md)
- [After a clock was set back, a restore brought an erased student back](clock-step-revives-erased-student.md)
- [Captions of closed lectures went on downloading](closed-captions-keep-coming.md)
- [A pause in a stall of the store stayed behind an older place if the student then left](closed-pause-goes-second.md)
- [Pages that were closed pushed a paused player out of its booking](closed-tabs-cost-paused-place.md)
- [A viewing that a closing stopped did not save its place](closing-drops-unsaved-progress.md)
- [Many edits just after a closing one closed a lecture for 31 s](closing-then-edits-refuses.md)
- [The commands took one stale replica for the whole store](commands-follow-old-store.md)
- [One student's `due_in_ms` kept every companion from being handed over](companion-blocks-handover.md)
- [One viewer who ignored a `ticket` stalled all companions at a failover](companion-stalls-failover.md)
- [Going back to frame 0 erased the place from which a viewing continued](continued-place-overwritten-with-zero.md)
- [Other users could read an original while it was converted](converting-original-is-readable.md)
- [A copied erasure kept out a save that was made after it](copied-erasure-drops-later-save.md)
- [In a copied folder, nodes missed an edit for a minute](copied-folder-edit-late.md)
- [A second copy brought back a removed lecture's original](copy-again-revives-deleted-original.md)
- [A second `lectures copy` said nothing of what was removed or postponed meanwhile](copy-keeps-withdrawn-lecture.md)
- [A move to a bucket dropped figures and summaries](copy-loses-figures-and-summaries.md)
- [A copy left out a lecture that was published meanwhile](copy-misses-lecture-published-meanwhile.md)
- [A copy passed a damaged original, and never mended it](copy-passes-damaged-original.md)
- [An upload that was cancelled between two copies was published](copy-publishes-cancelled-upload.md)
- [`lectures copy` refused a damaged lecture for good, once it was mended](copy-refuses-mended-lecture.md)
- [A file copy on a survivor's machine kept victims out](copy-refuses-victims.md)
- [`lectures copy` silently left lectures behind](copy-skips-lecture.md)
- [A file copy on a stream server's machine stopped students who had rewound](copy-stalls-rewinders.md)
- [One note that the store could not give stopped a whole copy](copy-stops-at-damaged-note.md)
- [Copy stopped at a damaged description in the folder, and did not say which](copy-stops-at-unnamed-description.md)
- [A second `lectures copy` left a much edited lecture behind](copy-strands-much-edited-lecture.md)
- [`lectures copy` published a file that was cut short](copy-takes-cut-file.md)
- [A copy took a new lecture without its original](copy-takes-lecture-without-original.md)
- [Two faults of the web player were in the C++ player too](cpp-player-gate-and-lead-in.md)
- [A stream server's crash during a switch sends a lead-in with other frames' bytes](crash-during-switch-misnumbers-lead-in.md)
- [A crash made a paused tab bring back its replaced place](crash-under-paused-tab-evicts-place.md)
- [A crowded edge refused every resume of students whose own edge was cut off](crowded-edge-refuses-resume.md)
- [Reading `currentTime` gave a link's moment to the wrong lecture](current-time-takes-link.md)
- [An AVI file that was cut between two chunks was shortened with no warning](cut-avi-ingested-silently.md)
- [A cut between the director and stream servers has newcomers refused beside idle servers](cut-director-shrinks-capacity.md)
- [An edge that was cut off for under a second passed for sound](cut-edge-passes-for-sound.md)
- [A key file that was cut inside a secret replaced the good keys](cut-key-file-taken.md)
- [An edge that was cut off kept viewers who needed no stream, and never saved them](cut-off-edge-keeps-unfed-viewers-unsaved.md)
- [An edge that was cut off with a stream server sent viewers back](cut-off-pair-sends-viewers-back.md)
- [On a nearly full disk, ingest published an empty poster](cut-poster-published.md)
- [An unfinished copy of a WMV or WMA file became a short lecture](cut-wmv-ingested-silently.md)
- [After a salvage, a lost table went unnoticed](damage-after-salvage.md)
- [An edge with a damaged description went by the old one](damaged-description-opens-early.md)
- [A bucket's damaged log delayed a studio's start](damaged-log-delays-studio.md)
- [One damaged description in a bucket stopped the whole library](damaged-object-stops-library.md)
- [A recording that was damaged on its way to the bucket replaced a sound one](damaged-upload-replaces-lecture.md)
- [The dashboard misled in five ways](dashboard-misleads.md)
- [A press that was over a day old saved after an erasure](day-old-press-undoes-erasure.md)
- [One node's return put long-dead edges back in the map](dead-edges-return-to-map.md)
- [A dead member of etcd showed nowhere](dead-etcd-member-does-not-show.md)
- [A host whose first address was silent was never reached](dead-first-address.md)
- [No alert fired for a proxy that had been dead since the edges started](dead-proxy-raises-no-alert.md)
- [A deaf edge kept a stopped viewer's last save for 4.5 s](deaf-edge-holds-last-save.md)
- [Three errors of the decoder stopped the picture for good](decoder-errors-stop-picture.md)
- [While viewers were arriving, a longer route closed an idle node for 3 s](delay-in-rush-closes-edge.md)
- [Acknowledgements that came 100 ms late closed an idle edge at eight viewers](delayed-acks-close-edge.md)
- [Deleted captions stayed in a lecture's downloads](deleted-captions-stay-downloadable.md)
- [A lecture whose description hung stayed unreadable after it was deleted](deleted-hung-lecture-stays.md)
- [A deleted lecture came back unnamed after an earlier `lectures restored`](deleted-lecture-returns-unnamed.md)
- [A deposed director led on while etcd was away](deposed-director-leads-on.md)
- [The digit keys ignored a trim](digits-ignore-trim.md)
- [A distant shard is reported out of reach while it saves](distant-shard-reported-out-of-reach.md)
- [A double click acted twice](double-click-acts-twice.md)
- [A double click deleted two caption tracks](double-click-deletes-two-captions.md)
- [A click as a course page's cover went answered the offer beneath it](double-click-through-cover.md)
- [A drained node that was broken counted as ready just after its undrain](drain-hides-fault.md)
- [`convoy drain` emptied the last edge that could serve](drain-last-ready-edge.md)
- [Any small trouble let a drain leave only a keyless edge](drain-leaves-keyless-edge-again.md)
- [`convoy drain` emptied the last edge that could check tokens](drain-leaves-keyless-edge.md)
- [A drain that only its node had heard was lost when both it and the director restarted](drain-lost-after-etcd-outage.md)
- [`drain` exits with 0 for an edge that the director cannot hear](drain-misses-unheard-edge.md)
- [`drain` exits with 0 for a stream server that the director cannot hear](drain-misses-unheard-server.md)
- [A change of director lost an order to drain or undrain](drain-order-lost.md)
- [A drain offered its viewers only to an edge that could not serve](drain-stuck-on-unready-edge.md)
- [A drain kept offering an edge that viewers could not use](drain-to-unusable-edge.md)
- [A drain took a paused viewer's booking away](drain-unbooks-paused-viewer.md)
- [A drained edge that was cut off counted as having confirmed](drained-edge-counts-as-confirmed.md)
- [A replacement whose description the store dropped deleted the old recording](dropped-description-loses-recording.md)
- [A faster speed that a resume had dropped was still shown](dropped-speed-still-shown.md)
- [The answer to an earlier save hid that the last had none](earlier-answer-ends-watch.md)
- [Of two backups of one store, the earlier won if it was restored first](earlier-backup-blocks-later.md)
- [Of two backups of one store, the earlier won](earlier-backup-wins.md)
- [After an outage, the earlier student's link won](earlier-link-signs-next-student-out.md)
- [After an outage, an earlier pause goes before the device that played last](earlier-pause-overtakes-later-device.md)
- [An erasure by 3915fcf was lost with its shard, or kept out what she saved afterwards](earlier-releases-erasure-has-no-copy.md)
- [A stalled screen went on while a save of an earlier frame was on its way](earlier-save-passes-gate.md)
- [A `currentTime` that was set early was ignored, and never changed](early-current-time-sticks.md)
- [A copied link was not followed before the release](early-link-not-followed.md)
- [Edges hang up on sound stream servers that the director cannot hear, so a crash strands viewers for good](edge-drops-servers-that-director-cannot-hear.md)
- [An edge that started while the store gave no object said that every course was empty](edge-starts-with-empty-catalogue.md)
- [An edge that reached only some stream servers told players to wait](edge-with-one-server-stays-in-use.md)
- [A short outage moved running edges to an empty store for good](edges-defect-to-empty-store.md)
- [After a disaster, two edges disagreed on whose the plain ids were](edges-split-over-first-issuer.md)
- [A MOV file with several edits got a dead tail, and blanks showed what was cut off](edit-lists-are-misread.md)
- [An edit of a restored description reopened a hidden lecture](edit-reopens-restored-lecture.md)
- [An edit of a backup opened a lecture that was hidden since](edited-backup-opens-hidden.md)
- [A cached lecture that had been edited stopped when the store could only list](edited-lecture-stops-in-outage.md)
- [An open lecture kept its old title](edited-title-stays.md)
- [The player ignored `hidden`](element-ignores-hidden.md)
- [Kept recordings came back only if their folder was deleted too](emptied-cache-cannot-restart.md)
- [With multicast, `ended` could come before the last frames](ended-before-last-datagram.md)
- [A studio kept an endless chunk line in memory](endless-chunk-line-fills-studio.md)
- [An erasure in a new store, before any edge had started, fell on another platform's student](erase-before-edges-misses-restore.md)
- [`erase` rewrote no file for a student whose places had expired](erase-leaves-expired-students-id.md)
- [`erase` left a student's marks in the figures](erase-leaves-marks-in-figures.md)
- [`erase --issuer` with the platform's present address erased nothing](erase-present-issuer.md)
- [`erase` exited 0 although another shard had no copy of the erasure](erase-succeeds-without-copies.md)
- [`erase` with a config that lacked `[platform]` made `none` the first issuer](erase-without-platform-misses.md)
- [An erased id stayed for good in `damaged/`](erased-id-stays-in-damaged.md)
- [After a fast clock was mended, `erase` dropped later summaries too](erasure-dated-in-future-drops-later-viewings.md)
- [Erasing students blanked the figures of others](erasures-blank-others-figures.md)
- [Erasures filled etcd](erasures-fill-etcd.md)
- [Errors on the teacher's page could not be dismissed](errors-cannot-be-dismissed.md)
- [Trimming again from the moved start did not hide an earlier caption](exact-trim-keeps-cut-caption.md)
- [Expired links kept an edge from giving a lost one back](expired-links-hide-a-lost-one.md)
- [`export` left `&eacute;` in captions](export-leaves-named-characters.md)
- [A confirmed export was empty after a power cut](export-lost-in-power-cut.md)
- [`export` lost overlapping cues, and changed braces and backslashes](export-mangles-captions.md)
- [An export moved every caption that followed 36 minutes without one](export-moves-captions-after-gap.md)
- [On a nearly full disk, `export` confirmed an unplayable file](export-on-full-disk.md)
- [Commands exited 0 when their output could not be written](export-to-full-disk.md)
- [A removal that failed in a bucket left the lecture marked as removed](failed-remove-half-done.md)
- [A passing I/O error on three disks stopped the shard](failed-syncs-stop-shard.md)
- [During one upload, nginx sent every caption file to the studio that had lost its library](failing-studio-draws-all-bodies.md)
- [A token that expires in the far future could have its connection closed](far-expiry-ends-connection.md)
- [One replica's fast clock made positions outlive the retention period](fast-clock-defeats-retention.md)
- [After a fast clock, a later place was pushed out before earlier ones](fast-clock-evicts-newest-place.md)
- [An edge's fast clock defeated `erase`](fast-edge-clock-defeats-erasure.md)
- [Choosing a faster speed in a silent outage froze the picture for over 4 s](faster-in-outage-freezes.md)
- [An edge that was cut off from a few of its viewers kept their slots](few-unreachable-keep-slots.md)
- [A large course's page got 429 for its own places](fifth-page-of-places-refused.md)
- [Figures got 503 while the library took no writes](figures-need-writable-library.md)
- [A file name that is not UTF-8 gave a garbled title](file-name-garbles-title.md)
- [A repeated first save erased a place that was never played from](finished-elsewhere-erases-other-place.md)
- [In Firefox a question in a frame scrolled the page although it was in sight](firefox-frame-scrolls-needlessly.md)
- [In Firefox a lecture in another site's frame stands for 1.6 s when it is hidden or scrolled away](firefox-hidden-frame-stands-still.md)
- [In Firefox a lecture stood still for 1.6 s when its tab was hidden](firefox-hidden-tab-freezes.md)
- [Firefox saved nothing on the way to another site](firefox-leaves-unsaved.md)
- [In Firefox, an offer under the page's own bar counted as read](firefox-misses-covering-bar.md)
- [In Firefox, a file that changes during its upload becomes a lecture of both files](firefox-uploads-changed-file.md)
- [In a Firefox that blocks other sites' cookies, a launch ended in a blank frame](firefox-without-cookies-blank.md)
- [The first copy of a media folder made nodes refuse the cluster's library](first-copy-makes-cluster-foreign.md)
- [A cluster's first `issuer` got the places of a platform that had none](first-issuer-inherits-places.md)
- [Two outages in a row moved a player to HLS for good](flapping-network-ends-saving.md)
- [In a pause, picture in picture showed black or the wrong slide](floating-picture-wrong-in-pause.md)
- [A disk error after the deciding rename was reported as "cannot add"](folder-error-after-commit.md)
- [Styling orders with a font name that is not ASCII showed as text](font-names-shown-as-text.md)
- [Setting `former_issuer` late hid places from `export` and `erase`](former-issuer-hides-from-erase.md)
- [Edges beyond the third missed copied descriptions for minutes](fourth-edge-misses-copied-releases.md)
- [Cues past the end of a fragmented MP4 file are left out with no warning](fragmented-mp4-late-cues-unwarned.md)
- [An MP4 file in fragments lost its subtitle track](fragmented-mp4-loses-captions.md)
- [Sign out in a frame left the key to another tab's token](frames-sign-out-keeps-key.md)
- [After a freeze of 0.6 s, an edge reckons its room about 6% larger](freeze-raises-room.md)
- [A frozen edge's promised slots stay taken for up to 13 s](frozen-edges-promises-outlive-it.md)
- [`convoy status` could show no trouble 10 s after a store froze](frozen-store-noticed-late.md)
- [A frozen studio could stop every other studio of a folder](frozen-studio-holds-up-others.md)
- [Once a cache's disk was full, no uncached lecture played again](full-cache-disk-never-evicts.md)
- [A replica whose full disk was cleared served with nothing on it](full-disk-emptied.md)
- [A disk that was full for a moment left HLS with a part of its sound](full-disk-truncates-hls.md)
- [While an edge's reserve is gone, a paused viewer cannot resume on their own booked place](full-link-locks-out-paused-viewer.md)
- [An edge whose link was full refused seeks and resumes for want of an idle processor](full-link-refuses-for-processor.md)
- [A studio with a full disk failed others' uploads](full-studio-fails-others-uploads.md)
- [After a look further on, the saved place was behind the bookmark](glance-hides-offer.md)
- [A glance pushed out the first place, where more than four were stored](glance-unseats-first-place.md)
- [Four looks at search results erased the place that was watched to](glances-erase-watched-place.md)
- [After a second cut from the store, an edge asked a dead relay for a whole shard](good-relays-stay-in-doubt.md)
- [Twenty frames that are all in the window block Play](grid-of-frames-blocks-play.md)
- [A client that had shut its sending half got no answer](half-closed-gets-no-answer.md)
- [`halt` messages grew the edge without bound](halts-grow-edge.md)
- [Another student's `handover` took away a start's lead-in](handover-steals-lead-in.md)
- [Starts were later than at 3915fcf while edges greeted a failure's victims](handshakes-wait-behind-requests.md)
- [After a short outage HAProxy marked every edge down](haproxy-blip-drops-all-edges.md)
- [HAProxy answered 503 while an edge was well](haproxy-gives-up-with-a-good-edge.md)
- [HAProxy did not take a launch to a second edge](haproxy-launch-not-retried.md)
- [HAProxy spent a launch's retries on two edges that answered 503](haproxy-retries-between-keyless-edges.md)
- [After a restore, a new title answered `confirmed: false`](harmless-edit-unconfirmed-after-restore.md)
- [HDR footage that names only its curve was refused](hdr-without-tags-refused.md)
- [Headers that came in pieces passed their limit](header-limit-in-pieces.md)
- [When a cut of the store heals for all edges at once, the director drains some of them](healed-cut-drains-edges.md)
- [A premiere on edges that have just started can move over a twentieth of the viewers](herd-on-young-edges-moves-many.md)
- [With the preview on HLS, the editor's "here" buttons give 0:00](here-buttons-give-zero-on-hls.md)
- [With the quality "Sound only", "Start here" took 0:00 after a seek](here-buttons-miss-seek-in-sound-quality.md)
- [The editor's "here" buttons missed a seek in a lecture with no picture](here-buttons-miss-seek-in-sound.md)
- [In a frame, an offer that was scrolled away at once counted as read](hidden-frame-reads-offer.md)
- [The page after a hidden lecture began the list again](hidden-lecture-restarts-course-list.md)
- [A hidden lecture told its own students that they had no access](hidden-lecture-says-no-access.md)
- [A hidden tab stayed silent long after an outage](hidden-tab-stays-stalled.md)
- [U+0085 was accepted in a name](high-control-in-sub.md)
- [One save with a huge epoch ended a student's saving for good](high-epoch-locks-student.md)
- [`restore` deleted a place that was saved after an erasure and its loss](high-erasure-deletes-later-save.md)
- [HLS ignored a `currentTime` that was set before `ready`](hls-ignores-early-current-time.md)
- [HLS did not call `refreshToken` in the token's last minute](hls-never-renews-token.md)
- [A new HLS link turned the captions off and reset the speed](hls-new-link-drops-captions.md)
- [Leaving HLS in full screen left a lecture that took no click or key](hls-return-in-full-screen.md)
- [Leaving HLS raised `ready` again](hls-return-repeats-ready.md)
- [A lecture that was watched by HLS left no place](hls-saves-no-place.md)
- [The fallback to HLS dropped the captions that were on](hls-shows-no-captions.md)
- [HLS took an unanswered look-up for "no place"](hls-starts-at-zero-after-store-pause.md)
- [A player stays on HLS, and saves no place, while its page's edge refuses beside an idle one](hls-stays-beside-drained-edge.md)
- [On HLS, a lecture that had been closed never played again](hls-stays-dead-after-reopening.md)
- [One hung description kept a node from seeing any change](hung-description-stops-scans.md)
- [64 descriptions that hung cost every lecture after them](hung-descriptions-hide-sound-ones.md)
- [One hung disk kept four sound replicas without a quorum](hung-disk-blocks-catching-up.md)
- [A replica whose disk hung said that it served](hung-disk-counts-as-serving.md)
- [A connection that was never admitted was closed after 20 s, not 60 s](idle-closed-at-20s.md)
- [500 connections with no token locked every teacher out of a studio](idle-connections-lock-teachers-out.md)
- [A stream server that could not relay delayed the move from one that crashed](idle-relay-delays-failover.md)
- [A few plays or seeks at once were refused on a nearly idle link](idle-server-link-refuses.md)
- [Ingest deleted braced text from captions](ingest-drops-braced-caption-text.md)
- [Ingest dropped lines of a SubRip file](ingest-drops-caption-lines.md)
- [In a bucket that lacked a claim, ingest confirmed a lecture and stored none](ingest-vanishes-without-claims.md)
- [An interrupted `lectures remove` kept the original for good](interrupted-remove-keeps-original.md)
- [An offer counted as read in a frame with `visibility: hidden`](invisible-frame-reads-offer.md)
- [Listening on IPv6 lost the link rate, multicast and local metrics](ipv6-listen-loses-link-rate.md)
- [A replaced replica and an old disk served the old layout](isolated-heir-serves-old-layout.md)
- [Of joined takes of Ogg video, only the first is kept](joined-ogg-video-keeps-first.md)
- [Joined captures with no sound lost their second take](joined-takes-lose-second.md)
- [A jump to the end marked a lecture "Watched"](jump-to-end-marks-watched.md)
- [A page that meets an edge just before it sees an opening stays refused](just-opened-lecture-stays-refused.md)
- [A ticket of a lost store outranked the new store's places](K1.md)
- [An edge that restarted with no director served nobody](K10-director.md)
- [K10: a stream server that restarted without its bucket played nothing](k10-no-start-without-bucket.md)
- [K11: four hung lectures stopped every other lecture](k11-four-hung-files.md)
- [Victims of an edge that had been overloaded went on unsaved](K13-frozen-after-overload-goes-on-unsaved.md)
- [K13: the audit's `burst` refused plays while over 6% of the slots were free](K13.md)
- [K14: screens stall when buffers hide demand that has no slot](k14-buffered-speed-change.md)
- [After a lone edge's outage, a distant store was called `no_quorum`](K14-sent-back-with-healthy-store.md)
- [A late save brought back a place that had been replaced](K15-own-outage-revives-old-place.md)
- [K15: an edge's death on a stated link harmed the survivors' viewers](K15.md)
- [A sitting within an outage stayed behind an older place](K16-sitting-in-outage-goes-second.md)
- [The protocol's text said that a position past the end is saved as the length](K17-position-past-the-end-is-kept.md)
- [The retry of an edit that was made reported a conflict](K18-retry-of-made-edit-conflicts.md)
- [K18: a node shed a second time on 0.3 s of measurement](K18.md)
- [A held-up deletion discarded an upload that had been finished since](K19-held-up-deletion-discards-retried-upload.md)
- [A grown shard served as its old three](K2-grown-shard-serves-as-three.md)
- [A restore kept the older place of a store that had gone back, and ranked two stores' backups by chance](K2.md)
- [A restore with the cluster down reused an id](K20-restore-while-down-reuses-id.md)
- [Recovery took just over 3 s when faults coincide](K21.md)
- [A cue's malformed times were shown as words](K22-malformed-times-show-as-words.md)
- [An edge that missed a closing, and found no director, served the lecture](K23-edge-without-director-serves-closed-lecture.md)
- [`lectures restored` reopened closed lectures in silence](K24-restored-library-reopens-lecture.md)
- [Without a quorum, an edge played on for a spent link](K25-spent-link-served-without-quorum.md)
- [A link that was used after the backup opens again](K26-spent-link-opens-after-restore.md)
- [Whoever reached etcd could drain a node or name a director](K27.md)
- [One flood of connections kept every newcomer waiting](K28.md)
- [A restore deleted a place that both the store and its backup held](K3-restore-pushes-out-live-place.md)
- [Places saved before a restore went to another issuer's students](K3.md)
- [Two readings of the figures showed one student's viewing](K30-two-readings-show-one-student.md)
- [One pass takes a stream from the reserve on each edge](K31-one-pass-takes-reserve-on-each-edge.md)
- [A conversion could fill the disk under an upload, and had no bound in all](K32-conversion-fills-disk.md)
- [Students with no issuer share places with a first issuer that 0.3.1 chose](K35-no-issuer-shares-first-issuers-places.md)
- [A connection outlived its token for ever](K36-connections-outlive-tokens.md)
- [A restarted edge saved into a store that retired machines had founded](K4-edge-takes-retired-machines-store.md)
- [An edge with no director and no kept map refuses everyone](K45-edge-without-director-refuses-all.md)
- [An edge with another library closed lectures on the other edges](K46-foreign-library-closes-lectures.md)
- [Two openings of one link both lost](K47-both-openings-of-a-link-lose.md)
- [A WAV file with a hole of zeros was ingested with no warning](K5-zeroed-sound-passes-in-silence.md)
- ["Continue" returned a save that was answered with `ticket`](K5.md)
- [A cut that resets connections leaves the director's zone unsaved](K51-reset-zone-stays-unsaved.md)
- [A writer that froze while clearing drafts held up the others](K52-frozen-ingest-holds-up-writers.md)
- [K6: a list took an edited recording for its original](k6-same-samples.md)
- [Captions with a styling order lost LaTeX that begins with r](K6-styled-captions-lose-latex.md)
- ["Continue" was refused when the replicas paused for 330 ms](K62-continue-refused-in-short-pause.md)
- [A paused viewer left an edge that stalled for 0.6 s](K64-paused-viewer-leaves-stalled-edge.md)
- [A move to a bucket left a finished upload behind](K7-copy-leaves-finished-upload.md)
- [K7: a second take was lost](k7-second-take-lost.md)
- [An edge that started while one shard was down served no shard](K8.md)
- [A paused viewer was sent back, and the pause was saved over](K9-pause-overwritten-by-rewind.md)
- [An answer with `kept` had no `epoch`](kept-answer-lacks-epoch.md)
- [A victim was refused on a connection that had shown an older pass](kept-connection-ignores-new-pass.md)
- [A kept link overrode a newer link to the same lecture](kept-link-beats-newer-link.md)
- [A stream server missed that one kept recording was gone](kept-recording-stays-lost.md)
- [A key file that was cut at a line's end locked every student out](key-file-cut-at-line-end-locks-out.md)
- [A merged class on a slide loses the rate at every key frame](key-frames-overfill-link.md)
- [An ingest failed while the bucket's key was being rewritten](key-rewrite-fails-ingest.md)
- [An edge with no platform keys called good tokens bad](keyless-edge-is-ready.md)
- [An interim answer was taken for the platform's keys](keys-behind-103.md)
- [In a container, one killed backup made every later one fail](killed-backup-blocks-next.md)
- [What a killed backup had written stayed for good](killed-backup-stays-for-good.md)
- [After an interrupted edit, a busy store stopped that lecture](killed-edit-then-busy-store.md)
- [A killed ffprobe condemned a good upload](killed-ffprobe-condemns-upload.md)
- [A sweep that broke off left the video in the bucket](killed-sweep-leaves-video-in-bucket.md)
- [`replace` trusted an old disk, and a salvage dropped the rest of a slot](known-K4.md)
- [The studio denied an upload that it had just created](lagging-read-denies-new-upload.md)
- [A read that lagged made the studio delete notes unread](lagging-read-drops-notes.md)
- [One lagging read hid an edit from a node for an hour](lagging-read-hides-edit.md)
- [A lecture stays open while a store's reads lag behind the edit that closed it](lagging-read-keeps-lecture-open.md)
- [`lectures remove` left the original if its first read lagged](lagging-read-leaves-original.md)
- [A re-read that lagged took a node back to an older description](lagging-reread-undoes-change.md)
- [Captions that took over 5 s to download never showed](large-captions-choke-link.md)
- [A last chunk that came in pieces ended any node](last-chunk-in-pieces.md)
- [The last edge left refused every start once](last-edge-refuses-every-start.md)
- [A last save kept trying a token whose key was retired](last-save-with-retired-key.md)
- [The last edge to stop remembered no other](last-stopped-edge-knows-no-peer.md)
- [A closing edit that is logged late closes the lecture to everyone for half a minute](late-closing-refuses-lecture.md)
- [A cue after the lecture's end made the download as long as itself](late-cue-stretches-download.md)
- [A first frame that misses the player's deadline is called a lack of slots](late-first-frame-says-no-slot.md)
- [`convoy load` counted a late recovery as a wrong frame too](late-rewind-counts-as-wrong-frame.md)
- [A viewing that had played 30 s was pushed out as a glance](late-sitting-leaves-a-glance.md)
- [A `start` that was set after the load did nothing](late-start-ignored.md)
- [A write with an unknown outcome was reported as a plain failure](late-write-reported-as-failure.md)
- [A backup made after `erase` held the student](later-backup-holds-erased-student.md)
- [Restoring two backups in order kept the earlier day, and retention dropped the place early](later-backup-keeps-earlier-day.md)
- [HDR that began in mid-file was washed out](later-hdr-washed-out.md)
- [Captions lost LaTeX commands that begin with r](latex-names-dropped.md)
- [Any site could post a launch's secret, at any age](launch-needs-no-login.md)
- [A few students' seeks broke the rate of those who only watched](lead-ins-overfill-link.md)
- [A few students' seeks overfilled a stream server's link](lead-ins-overfill-server-link.md)
- [In an outage of the store, a sitting that ended without a pause stayed behind an older place](leaving-while-playing-goes-second.md)
- [A ledger that root put back was shut to the nightly backup](ledger-put-back-by-root.md)
- [The next site in a tab could read a teacher's token](left-token-reaches-next-site.md)
- [Other users could read originals and summaries](library-objects-are-world-readable.md)
- [A restore of the library brought back an erased student's summaries and marks](library-restore-revives-erased-student.md)
- [A link from a page's second player moved the first](link-goes-to-first-player.md)
- [A copied link was lost in a tab with an old sign-in](link-lost-in-used-tab.md)
- [A link's time was saved over the place before it was offered](link-time-overwrites-place.md)
- [A link's moment was lost if the lecture was trimmed under the page](linked-moment-lost-after-trim.md)
- [Rows above a list's header were dropped without a word](list-drops-rows-above-header.md)
- [A running list added a recording that was ingested meanwhile](list-duplicates-concurrent-ingest.md)
- [`ingest --list` ran a conversion for each of the host's cores, whatever its quota](list-ignores-cpu-quota.md)
- [A list said nothing of captions that differed](list-ignores-new-captions.md)
- [A list opened another course's lecture after `replace`](list-shares-replaced-lecture.md)
- [A list opened a postponed or removed lecture through its twin](list-twin-lecture.md)
- [A throttled listing began again for ever, and so did one with an empty token](listing-never-ends.md)
- [`convoy load` entered teachers' figures](load-enters-teachers-figures.md)
- [`convoy load` passed a run in which saves went unanswered](load-excuses-unsaved.md)
- [`convoy load` reported broken promises for a trimmed lecture](load-fails-trimmed-lecture.md)
- [The only student on a slow edge is refused at two seeks a second](lone-student-refused-on-idle-edge.md)
- [The teacher's page rounded a long course number](long-course-number-locks-teacher-out.md)
- [A lecture of over four hours could not be exported](long-lecture-cannot-export.md)
- [One HTTP request with a long trailer ended any node](long-trailer-kills-node.md)
- [20 ms more round trip closed an edge, and made it drop viewers](longer-route-closes-edge.md)
- [A longer route to one edge made the whole cluster refuse everyone](longer-route-closes-servers.md)
- [A look at the last minute marked a lecture "Watched"](look-at-end-marks-watched.md)
- [A look at one moment takes "Watched" from a finished lecture](look-up-removes-watched.md)
- [After a lost answer, a form's later saves were refused](lost-answer-blocks-form.md)
- [A lost answer left a second upload of one file](lost-answer-makes-twin-lecture.md)
- [An edit that lost a race closed the lecture for half a minute](lost-edit-closes-lecture.md)
- [After a lost generation, `lectures restored` hid a lecture that nobody had closed since](lost-generation-hides-open-lecture.md)
- [One shard's loss gave students another platform's places](lost-shard-flips-issuer.md)
- [After a lost shard, an outdated ledger passed](lost-shard-passes-outdated-ledger.md)
- [A restore undid an erasure whose shard had lost all three disks](lost-shard-undoes-erasure.md)
- [Thirty seconds of lost slides were told as one](lost-slides-told-as-a-second.md)
- [One lost request left a lecture silent](lost-sound-script-never-retried.md)
- [A lost caption file kept all other captions out](lost-track-blocks-other-captions.md)
- [An epoch that a restore had made up was taken for a time](made-up-epoch-taken-for-a-time.md)
- [Manage lectures lost the launch's language](manage-drops-launchs-language.md)
- [After Back, Manage lectures opened another course](manage-opens-other-course.md)
- [Twenty frames on a course page used up the student's connections](many-frames-block-play.md)
- [On a page with many players, some could not start](many-players-block-play.md)
- [One object that the store could not give ended `lectures measure`](measure-stops-at-damage.md)
- [The system's media keys went to a session that had closed](media-keys-go-to-closed-session.md)
- [With `--media` and faulty settings, a removal told no edge](media-option-hides-broken-config.md)
- [After one backup with an older copy of the ledger, the latest was refused as outdated](mended-copy-outdates-latest-ledger.md)
- [After a restore, a once-erased student's only device was superseded](mended-erasure-supersedes-lone-device.md)
- [Mending one replica's slow clock erased fresh saves on all five](mended-slow-clock-erases-fresh-saves.md)
- [Replicas whose volumes were not mounted founded a new store](missing-disks-found-new-store.md)
- [A bucket without `changed` read as empty](missing-mark-empties-bucket.md)
- [Equal edges with light and heavy lectures kept almost no reserve](mixed-lectures-void-reserve.md)
- [A modest file copy took a half-full node's reserve, also after it had ended](modest-copy-voids-reserve.md)
- [Three more ways in which the element differed from a `<video>`](more-unlike-a-video.md)
- [A move to a bucket left summaries that `erase` never reached](move-to-bucket-strands-viewings.md)
- [A change of course forgot the teacher's release](moved-lecture-forgets-teachers-release.md)
- [With multicast, an edge that was cut off from its viewers kept their slots](multicast-keeps-victims-slots.md)
- [With multicast, an edge admitted more viewers than could fall back to copies](multicast-overbooks-link.md)
- [Some named characters came out as their names](named-characters-left-raw.md)
- [After an outage the player stayed cut off, or failed over slowly](never-reconnects-behind-proxy.md)
- [Just after a correction, captions got 500](new-captions-give-500.md)
- [A director elected after a zone's loss leaves a third of the room unused](new-director-misjudges-lost-zone.md)
- [A new platform key under the old id was not fetched](new-key-same-kid-refused.md)
- [With a new cluster secret, an outdated ledger brought an erased student back](new-secret-passes-outdated-ledger.md)
- [A new token was not used after a refused load](new-token-ignored-after-refusal.md)
- [A viewing went on under the next student's token](new-token-overwrites-other-student-page.md)
- [After a change of token, one student's place was saved over another's](new-token-overwrites-other-student.md)
- [The next lecture's token lost the last save](next-lectures-token-drops-save.md)
- [The next student got the place at which the last had left HLS](next-student-gets-place-from-hls.md)
- [The next student on a page continued from the last one's place](next-student-gets-unsaved-place.md)
- [nginx answered 502 while three edges were ready](nginx-gives-up-with-good-edges.md)
- [nginx kept using a studio that had lost its library](nginx-keeps-failing-studio.md)
- [nginx redirected the public address to its inner port](nginx-redirects-to-inner-port.md)
- [nginx repeats an abandoned creation, and so brings a cancelled upload back as an empty one](nginx-replay-revives-cancelled-upload.md)
- [Without TLS, nginx held teachers' requests at a frozen studio](nginx-waits-for-frozen-studio.md)
- [The packaged timer could neither begin nor read the ledger](nightly-backup-lacks-ledger.md)
- [A reading that failed emptied an edge's room](no-descriptors-empties-room.md)
- [Silent connections took a node's last files](no-descriptors-kills-stream-server.md)
- [An old backup of a platform with no issuer went to another platform's students](no-issuer-backup-goes-to-other-platform.md)
- [The next lecture had no `play` event](no-play-event-after-lecture-change.md)
- [With no quorum, every lecture looked unwatched](no-quorum-shows-no-progress.md)
- [With no sound device, any setting paused the lecture](no-speaker-pauses-at-any-setting.md)
- [Six more ways in which the element was unlike a video](not-like-a-video.md)
- [Every NTSC DV recording was refused](ntsc-dv-refused.md)
- [Behind nginx, oversized requests shut every teacher out](odd-request-drops-all-studios.md)
- [An offer that was scrolled out of the window counted as read](offer-off-screen-consents.md)
- [An edge offered a place after it was erased](offer-shows-erased-place.md)
- [An offer that the outer page covered counted as read](offer-under-platforms-bar.md)
- [Offers moved Play from under the pointer](offers-move-play.md)
- [A device that began to play offline before an erasure saved again after it](offline-player-undoes-erasure.md)
- [A file that was chosen offline became two lectures](offline-upload-made-twice.md)
- [After a shard went back, an erasure by 3915fcf's command does not stop a device from saving](old-command-erasure-stops-no-device.md)
- [A later backup by 3915fcf's command lost to an earlier one](old-commands-later-backup-loses.md)
- [An old copy served a lecture that was deleted 500 closings ago](old-copy-serves-deleted-lecture.md)
- [After a power cut, an old disk put an expired position over the acknowledged one](old-disk-revives-expired-place.md)
- [One old disk brings back a student whom 3915fcf erased](old-disk-undoes-mended-erasure.md)
- [Firefox could not resume a download with a link of 0.5.0](old-download-link-fails-in-firefox.md)
- [A restore overwrote a later save that an edge of 3915fcf made](old-edge-save-loses-to-restore.md)
- [A visit under an old issuer allowed a take-over](old-issuers-visit-allows-take-over.md)
- [A replica's old machine booted once, and its successor never counted again](old-machine-silences-successor.md)
- [An old `no_quorum` sent viewers back after the store had returned](old-no-quorum-answer-sends-back.md)
- [A page of a replaced recording took Watched from the new one](old-page-unwatches-new-recording.md)
- [Two retired nodes' folders and one old config made a new shard drop positions](old-retention-returns-by-add-shard.md)
- [One node with an old config and folder made its shard drop positions](old-retention-returns-with-node.md)
- [A leftover shard recruited the new store's empty node](old-shard-steals-empty-node.md)
- [With a studio of 0.5.0, the new editor could replace a colleague's captions](old-studio-lets-editor-overwrite-captions.md)
- [After a position expired, an old tab overwrote another device's place](old-tab-after-expiry.md)
- [A read that lags by two edits closes the lecture](older-read-closes-lecture.md)
- [One damaged description in the bucket stopped `lectures copy`](one-damaged-object-stops-copy.md)
- [One description that a bucket denied stopped `lectures restored`](one-denied-description-stops-restored.md)
- [One large frame in a lecture makes an idle edge refuse every start](one-large-frame-closes-idle-edge.md)
- [Indexing one lecture stopped every search on its edge](one-lecture-stops-all-search.md)
- [One odd entry voided the platform's key set](one-odd-key-voids-key-set.md)
- [One viewer's slow link made a quiet edge drop the others](one-slow-viewer-sheds-others.md)
- [One student's searches stopped the catalogue for all](one-student-blocks-catalogue.md)
- [One student used up an edge's `/v1/places`](one-student-takes-all-places.md)
- [One student who floods seeks has everybody else's starts and seeks refused](one-students-seeks-refuse-others.md)
- [One unreadable file of figures stopped all filing](one-unreadable-figure-stops-all-filing.md)
- [An open editor overwrote a colleague's chapters and trim](open-editor-overwrites-colleagues-edit.md)
- [An open page kept the words of captions that had been corrected](open-page-keeps-corrected-captions.md)
- [Opening a lecture made `restore` keep the older place](opened-lecture-defeats-restore.md)
- [Opening a lecture made `restore` keep an earlier release's older place](opened-lecture-keeps-pre-upgrade-place.md)
- [Opening a lecture made the earlier of two backups win](opening-makes-earlier-backup-win.md)
- [Orderly stops showed as trouble](orderly-stop-is-trouble.md)
- [After an orderly stop of the cluster, the remembered map had no stream server](orderly-stop-spoils-last-map.md)
- [A teacher of another deployment got a course](other-deployment-gets-course.md)
- [A change to another lecture made an abandoned write count as a change](other-edit-drops-unchanged-lecture.md)
- [A change of volume undid the speed that another tab had remembered](other-tab-forgets-speed.md)
- [A file copy on a quiet node's machine took nine tenths of its room, also after it had ended](other-traffic-empties-room.md)
- [The room left after a zone's loss ignored `edge.capacity`](outlook-ignores-capacity.md)
- [One caption file exhausted a studio's memory](overlapping-cues-exhaust-studio.md)
- [Captions within the limits held up other courses' copies](overlapping-cues-stall-others-copies.md)
- [An edit that was overtaken, and then failed, left its files in the bucket](overtaken-edit-leaves-files.md)
- [A refused seek stalled the screen, if the one before it had been admitted](overtaken-seek-loses-stream.md)
- [A student's own link ended her launch](own-link-signs-student-out.md)
- [With no quorum, a student's own outage sent them back if it closed their connection](own-outage-still-sends-back.md)
- [A teacher's own Release kept her from hiding the lecture](own-release-blocks-hiding.md)
- [After a save of its own, an open editor overwrites a colleague's captions](own-save-hides-colleagues-captions.md)
- [The package's upgrade failed on backups that root may not write](package-fails-on-root-squash.md)
- [Upgrading the package took a shared folder of backups, or failed](package-takes-over-shared-backups.md)
- [Upgrading the package takes a shared library from the studio, or fails](package-takes-over-shared-library.md)
- [Commands did not heed the disks of a stopped cluster with the package's settings](packaged-nodes-disks-are-not-heeded.md)
- [Behind nginx, the teacher's page never got past a frozen studio](page-never-passes-frozen-studio.md)
- [Paging told the words of a hidden title](paging-tells-hidden-titles.md)
- [After `rewound`, a viewer's pass did not cover them for up to 25 s](pass-stale-after-rewound.md)
- [Three seconds of read errors on three disks stopped the shard until `accept-loss`](passing-read-errors-stop-shard.md)
- [A mistyped year published a hidden lecture](past-release-publishes.md)
- [A pause from a `frame` listener on a busy page left a black picture](pause-in-frame-listener.md)
- [A pause before a viewing's first acknowledgement was not saved](paused-in-outage-loses-place.md)
- [Viewers paused on an unready edge could not resume anywhere](paused-on-unready-edge-never-resumes.md)
- [A paused player hid another device's later progress](paused-page-overrides-later-progress.md)
- [Back from HLS in a pause, the player showed a place that it had not saved](paused-return-from-hls-saves-nothing.md)
- [A paused viewer with a full buffer cannot resume in a full cluster after their edge's crash](paused-victim-loses-place.md)
- [In a frame as wide as a phone, a choice was cut off and then covered](phone-frame-hides-choices.md)
- [A pick was dated in the platform's future](pick-dated-in-platforms-future.md)
- [A pick gave a link with no host](pick-gives-relative-link.md)
- [A plain link's token stays in the browser's history](plain-link-stays-in-history.md)
- [An ordinary VP8 file was refused as several recordings](plain-vp8-refused.md)
- [A planned fault missed the busiest node of a host that had many](planned-fault-misses-the-busiest.md)
- [A platform's clock that was far ahead went unnoticed](platform-clock-ahead-accepted.md)
- [In a frame, "Play from" never played while "Continue" was below the window](play-button-never-plays.md)
- [After a trim, "Play it" went to another place](play-it-starts-elsewhere.md)
- [Play scrolled to an offer that was already read](play-scrolls-picture-away.md)
- [Playing a trimmed lecture erased a place beyond its end](play-under-trim-erases-place.md)
- [The C++ player gave up at the first `not_found`](player-gives-up-on-not-found.md)
- [After a slow page load the player gave the edge 70 ms, and an empty cluster refused it](player-starves-edge-of-time.md)
- [The catalogue's posters took a slow link from the lecture, and stayed blank](posters-choke-slow-link.md)
- [A power cut emptied the file that `lectures original` had written](power-cut-empties-saved-original.md)
- [A restore keeps an earlier release's save of the backup's own day](pre-upgrade-save-beats-backup.md)
- [Keys and clicks that passed through a cover answered the offer beneath it](presses-pass-through-cover.md)
- [The editor's preview lacked what was just saved](preview-is-stale.md)
- [A healthy upload of 90 minutes was failed as hung](progress-stays-at-zero.md)
- [`convoy proxy --authority` could be ignored without a word](proxy-ignores-authority.md)
- [A lecture that was put back lost its figures every hour](put-back-lecture-loses-figures.md)
- [A quality that was chosen in a pause was lost if the resume was slow](quality-choice-lost-on-slow-resume.md)
- [The teacher's page removed the wrong lecture](queued-edit-hits-another-lecture.md)
- [While a lecture showed a still slide, an edge overbooked its stated link](quiet-slides-overbook-link.md)
- [A place that was read during a clock jump stayed hidden](read-during-clock-jump-loses-place.md)
- [A stream server that restarts with another `advertise` counts twice](readdressed-server-counts-twice.md)
- [An edge with an empty library said that the course had no lectures](ready-on-empty-folder.md)
- [With syncs of 100 ms, the receipt had four "continues" in ten refused](receipt-halves-bearable-sync-time.md)
- [A refilled shard saved before it held the first issuer](refilled-shard-forgets-first-issuer.md)
- [A viewer who had to wait for room takes up to 5 s to recover](refused-earlier-recovers-late.md)
- [Refused files vanished](refused-files-vanish.md)
- [A refused load kept the last lecture's picture](refused-load-keeps-picture.md)
- [After a refused offer, the screen repeated frames](refused-offer-repeats-frames.md)
- [A paused seek that was refused left a blank screen and no word](refused-paused-seek-is-silent.md)
- [After a refused Play, the next one started at an old seek and saved there](refused-play-forgets-place.md)
- [A play that was refused tries again with its old route](refused-play-keeps-old-route.md)
- [Refused newcomers booked lead-ins that were never sent](refused-starts-book-lead-ins.md)
- [A cut-off edge could ask the same useless relay for ever](relay-choice-sticks.md)
- [Two relayed links came to share a stream server, whose crash then broke the rate](relays-pile-up.md)
- [A release that was put off showed as "isn't available" for good](release-put-off-under-open-page.md)
- [A page that waited for a release never opened once its edge had died](release-wait-stuck-on-dead-edge.md)
- [A release waited for edges to confirm an old closing](release-waits-for-old-closing.md)
- [After a restore, one browser's reloads pushed out other devices' places](reloads-evict-restored-place.md)
- [A removed lecture stopped with video still in its buffer](removal-drops-buffer.md)
- [Remove dropped typed text, and leaving dropped a chosen caption file](remove-drops-typed-text.md)
- [`lectures remove ID --course A` deleted the lecture from every course](remove-ignores-course.md)
- [Captions that had been removed were tried for ever](removed-captions-stay.md)
- [A library copied without its empty folders reused a removed lecture's id](removed-id-reused-after-copy.md)
- [A launched student was told "no access" for a removed lecture](removed-lecture-says-no-access.md)
- [A removed lecture beyond the first page stayed under *Continue watching*](removed-lecture-stays-on-offer.md)
- [After a shard was removed, a healthy store paged "places are not saved"](removed-shard-pages-for-a-day.md)
- [An editor that opened before the list had caught up lacked the page's own change](reopened-editor-lacks-own-change.md)
- [Back to a link's moment overwrote the saved place](reopened-link-skips-offer.md)
- [A repeated closing was confirmed without asking any edge](repeated-closing-falsely-confirmed.md)
- [A second `lectures restored` opened a hidden lecture at nodes with a copy](repeated-restored-opens-copies.md)
- [A write that a gateway repeated made `replace` delete its new video](repeated-write-deletes-live-video.md)
- [`replace` deleted captions that no option named](replace-overwrites-captions.md)
- [`replace` reset the key interval](replace-resets-key-interval.md)
- [`replace` with its arguments swapped reported success](replace-swapped-exits-0.md)
- [`lectures replace` confirmed a recording for a removed lecture](replaced-lecture-in-bin-is-deleted.md)
- [A new recording showed the old one's figures](replaced-lecture-keeps-old-figures.md)
- [A viewer got frames of another recording than the one admitted](replaced-recording-mixed.md)
- [A replaced or trimmed lecture stopped with its buffer unplayed](replacement-drops-buffer.md)
- [A replaced recording gave students the captions that a trim had hidden](replacement-shows-trimmed-captions.md)
- [`convoy report` passed a run that lacked a part](report-missing-part.md)
- [A flood of HTTP requests stopped the viewers of an edge or a stream server](request-flood-stops-viewers.md)
- [A node that took a new seat still applied the erasures of its earlier one](reseated-node-keeps-erasures.md)
- [A stream server that restarted while the store could only list forgot its recordings](restart-in-outage-forgets-cache.md)
- [Restarting two studios in turn behind nginx gave a 502](restart-in-turn-gives-502.md)
- [The manual's wait after a restart never ended for a drained node](restart-loop-never-ends.md)
- [The manual's wait after a restart ended while the edge was dead](restart-wait-ends-early.md)
- [An edge that restarted with no director kept no reserve](restarted-edge-keeps-no-reserve.md)
- [A restarted edge sends viewers back before it has reached a healthy, distant store](restarted-edge-sends-viewers-back.md)
- [A restarted stream server takes a whole waiting crowd](restarted-server-takes-a-rush.md)
- [While any edge kept restarting, another failure's slots stayed kept](restarting-edge-keeps-slots-reserved.md)
- [After 500 edits, a restore reused ids](restore-after-500-edits-reuses-ids.md)
- [Restoring a bucket closed each lecture edited since the backup for 32 s](restore-closes-edited-lectures.md)
- [A restore deleted a lecture whose removal had been undone](restore-deletes-lecture-whose-removal-was-undone.md)
- [A restore dropped what a once-erased student saved later](restore-drops-erased-student.md)
- [`restore` and `add-shard` dropped the notes of replaced places](restore-drops-notes-of-replaced-places.md)
- [A restore dropped places that did not fit, and did not say so](restore-drops-places-silently.md)
- [A restore left an erased student's places on a disk that had missed the erasure](restore-ignores-backups-erasure.md)
- [During a restore a studio reused an id](restore-lets-studio-reuse-id.md)
- [After a restore, no link without `iat` opened](restore-shuts-links-without-iat.md)
- [A restore gave the places of a platform with no issuer to an issuer that was tried once](restore-strands-no-issuer-students.md)
- [A restored place superseded the only device that was playing](restore-supersedes-lone-device.md)
- [A restore under fast clocks shut every new link](restore-under-fast-clock-shuts-links.md)
- [Recovering a lost machine undid later sign-outs](restore-undoes-sign-out.md)
- [A backup that lacked `identity` opened hidden lectures](restore-without-identity-opens-hidden.md)
- [After a restore, the only playing device was told `superseded`](restored-old-save-supersedes-lone-device.md)
- [`lectures restored` forgot the closings of a lecture that the backup had as removed](restored-skips-binned-lecture.md)
- [`lectures restored` reopened a closed lecture if one read lagged](restored-trusts-lagging-read.md)
- [A restored upload became a second lecture, whose removal took the first one's original](restored-upload-makes-twin-and-loses-original.md)
- [A restore published an upload again, though its lecture had been hidden](restored-upload-opens-hidden.md)
- [`lectures restored` exited with 0 though erased students were back](restored-vouches-for-unknown-erasures.md)
- [A Spanish result opened with English captions](result-opens-other-language.md)
- [A search's result overrode the chosen captions](result-overrides-chosen-captions.md)
- [On a full link, a student who pauses for a moment cannot resume, as the player insists on a larger picture](resume-in-full-cluster-asks-larger-picture.md)
- [A download that was resumed after a new chapter was corrupt](resumed-download-joins-two-files.md)
- [A resumed download joined two files](resumed-download-mixes-copies.md)
- [A resumed upload joined two files](resumed-upload-joins-two-files.md)
- [A corrected retention period stayed in force, and defeated `restore`](retention-outlives-its-setting.md)
- [A proxy's 404 for a retired edge ended the lecture](retired-edge-ends-lecture.md)
- [A retired key came back when two commands ran at once](retired-key-comes-back.md)
- [A retired node that was seated again undid a restore](retired-node-undoes-restore.md)
- [After an outage of the store, a paused phone's retry outranked a laptop that played later](retried-pause-outranks-later-pause.md)
- [In a full cluster, the return from HLS stopped a lecture](return-from-hls-stops-lecture.md)
- [A return from HLS saved a place after an erasure, with no press](return-from-hls-undoes-erasure.md)
- [The return from HLS unmuted a lecture, and dropped its speed](return-from-hls-unmutes.md)
- [An edge that returned routed students to dead edges for 4 s](returned-edge-routes-to-dead.md)
- [With no director, edges never dial a stream server that has come back, so the next crash strands viewers](returned-server-unused-without-director.md)
- [A student who had once been erased saved nothing, if their first save came with a recovery](returned-student-told-erased.md)
- [Plays were refused when a cut-off director returned](returning-director-refuses-plays.md)
- [A returning zone gives the reserve to newcomers, so the next zone's loss strands viewers](returning-zone-gives-reserve-away.md)
- [A zone's return overfills the other zones' stream servers with padding](returning-zone-sheds-viewers.md)
- [The word about going back hid the offer of another place](rewind-hides-offer.md)
- [After an edge's own outage, viewers went back although the store was healthy](rewound-after-network-blip.md)
- [Rival saves were told that a healthy store had no quorum](rival-saves-get-no-quorum.md)
- [A turned picture became garbage when its size changed](rotated-size-change-garbles-picture.md)
- [Launches failed while a new key was on its way to the edges](rotation-refuses-launches.md)
- [A salvage put an expired position over the acknowledged one](salvage-revives-expired-place.md)
- [A place that had been accepted once was not offered again](same-frame-not-offered-again.md)
- [Behind a proxy, a second edge of one name was let in](same-name-behind-proxy.md)
- ["Save it here" threw a playing viewer off a full cluster](save-here-loses-stream.md)
- [A paused return from HLS went back to HLS after a short outage](saved-return-falls-back-to-hls.md)
- [SCC captions with non-drop timecode ran 3.6 s an hour early](scc-non-drop-drifts.md)
- [A paused student who scrolls down the course's page loses their place on the edge](scrolling-in-pause-gives-up-place.md)
- [The search took long words for each other](search-confuses-long-words.md)
- [A search found a word on both sides of a full stop](search-crosses-full-stop.md)
- [Search found the scattered characters of a Thai or Chinese word](search-finds-scattered-characters.md)
- [The search found words that were not spoken](search-finds-words-not-spoken.md)
- [The search gave three moments where five are promised](search-gives-three-of-five-moments.md)
- [The search gave three of a word's five moments](search-gives-too-few-moments.md)
- [Search went by the length of a recording that had been replaced](search-keeps-replaced-recordings-length.md)
- [The search missed one pair of nearby words in four](search-misses-nearby-words.md)
- [A search missed a word that ran over three cues, or had a variation selector](search-misses-word-over-three-cues.md)
- [The search missed words at apostrophes](search-misses-words-at-apostrophes.md)
- [The search missed words that were two cues apart](search-misses-words-in-close-cues.md)
- [A second copy left new chapters behind](second-copy-silently-drops-chapters.md)
- [Restoring a later backup after an earlier one dropped the latest place](second-restore-drops-later-place.md)
- [A second restore reused ids](second-restore-reuses-ids.md)
- [Restoring an earlier backup after a later one set a student back](second-restore-undoes-first.md)
- [Empty nodes founded a second store beside a running shard](second-store-beside-running-shard.md)
- [Of two tabs that open one link together, one is told that it has been used](second-tab-asks-too-soon.md)
- [Moving only a trim's end dropped the first caption](second-trim-drops-first-caption.md)
- [A start whose first frame is lost waits too long for a second silent edge](seed-1000376.md)
- [A new run was braked by the last one's holds](seed-106592.md)
- [A refusal on a kept connection comes late](seed-1101902.md)
- [A player leaves an edge that has just woken and admitted it](seed-1201341.md)
- [A newcomer who acts three times in 32 ms is refused for slots](seed-1402757.md)
- [A seek is late when its edge dies while another is frozen](seed-1408202.md)
- [A recovery was braked by holds for another step back](seed-1582.md)
- [A resume after a refused seek was judged against the old place](seed-2348.md)
- [A save that was written twice made its player give up a sound edge](seed-2922.md)
- [A player took back the place that it had saved for an interruption](seed-305122.md)
- [A viewer who had come with patience was not told that their stream's server had failed](seed-305371.md)
- [A play gets no answer in time while the only listed edge is deaf](seed-318333.md)
- [Newcomers took the reserve while one of two edges had not measured its room](seed-319400.md)
- [A victim who booked from the buffer was counted as not recovering](seed-320563.md)
- [A distant resume reaches a faster speed late if its edge is deaf](seed-5572.md)
- [An edge that had just been cut off called itself sound](seed-571.md)
- [A first frame after 563 ms](seed-700876.md)
- [5 s of play with no save when an edge froze during play from memory](seed-703366.md)
- [No frame for 3.4 s after an edge froze](seed-708142.md)
- [No frame on the screen for 1.7 s when an edge froze during play from memory](seed-711061.md)
- [No frame for 5.4 s after an edge was cut off inwards](seed-713866.md)
- [With no quorum, victims of a brief cut went on after 3.1 s](seed-77019221.md)
- [A distant seek is late if the present edge wins it and is cut off before the first frame](seed-800194.md)
- [Recovery was late when a waking edge reported a quorum that was gone](seed-807981.md)
- [A distant start is late if a slow edge admits it and is cut off before the first frame](seed-813074.md)
- [A save is late when a draining edge's refusal outranks two admissions](seed-909171.md)
- [Recovery is late when two replicas that serve in turn pass for a quorum](seed-917191.md)
- [A viewer of a deaf edge goes back although the store has a quorum](seed-9302983.md)
- [One simulation reported a wrong "continue"](seed-9309893.md)
- [Behind a proxy, a distant player cancelled its own dials](seek-at-failover-never-connects.md)
- [After a final refusal, seeks were ignored](seek-ignored-after-refusal.md)
- [A seek in a pause put an outage's sitting behind an older place](seek-in-pause-goes-second.md)
- [`<convoy-player server="host:port">` failed, with a misleading message](server-without-scheme.md)
- [Another course's release opened a lecture to the owner's students](sharing-course-opens-owners-hidden-lecture.md)
- [A one-second outage of the bucket failed most lecture commands](short-outage-fails-command.md)
- [After a network stall of 500 ms, an idle edge refused newcomers and dropped viewers](short-stall-closes-edge.md)
- [A short stall of an edge reset its busiest links](short-stall-resets-busy-links.md)
- [Sign out left a working token in the tab's storage](sign-out-leaves-token-in-tab.md)
- [While the page's edge is silent, a lecture plays on after Sign out](sign-out-plays-on-at-silent-edge.md)
- [A tab that was uploading survived Sign out](sign-out-spares-uploading-tab.md)
- [A request that a sign-out interrupted got a 401 that was not JSON](signed-out-401-is-not-json.md)
- [A signed-out tab sent the next student to the last one's lecture](signed-out-tab-redirects-next-launch.md)
- [A signed-out teacher's open requests still changed lectures](signed-out-teacher-still-publishes.md)
- [A stream server with a hung file did not exit on SIGTERM](sigterm-hangs-on-hung-library.md)
- [A lecture played in silence once the edge that served the page had died](silent-after-edge-dies.md)
- [Of two teachers who saved different parts at one instant, one was refused](simultaneous-saves-conflict.md)
- [Six uploads blocked the teacher's page](six-uploads-block-teachers-page.md)
- [`sim --size` counted streams as if one edge held everybody](size-takes-one-edge.md)
- [A cluster built as `sim --size` said refused students of the same trace](sized-cluster-refuses-its-trace.md)
- [A skip before Play erased a place that a trim had cut off](skip-under-trim-erases-place.md)
- [A skip during a refused start erased the student's place](skip-while-refused-erases-place.md)
- [A laptop that slept through an erasure stored the old place again](sleeping-laptop-undoes-erasure.md)
- [One stalled server has a start refused, as the other distant servers' links are asleep](sleeping-links-refuse-start.md)
- [A slow listing, or a slow completion of an upload, failed the command](slow-bucket-fails-commands.md)
- [One course's caption file held up every other course's trims](slow-captions-block-others-trims.md)
- [One edge with a slow clock ended a lecture](slow-clock-edge-ends-lecture.md)
- [After a power cut, one slow clock brought expired places back](slow-clock-revives-expired.md)
- [On a device whose clock is slow, `refreshToken` was not called before the token expired](slow-clock-skips-refresh.md)
- [A slow decoder's picture was hidden as out of date](slow-decoder-blanks-picture.md)
- [One edge's narrow way in made stream servers drop other edges' viewers](slow-edge-sheds-other-edges.md)
- [One slow look-up kept an edge from its own cluster](slow-name-blocks-dials.md)
- [On a slow link, a seek with a long lead-in never played](slow-seek-never-ends.md)
- [A large library on a file server made every node unready](slow-share-makes-nodes-unready.md)
- [One take of slow two-pass VP8 was refused as several recordings](slow-webm-refused-as-joined.md)
- [A file that was replaced during its conversion was never ingested](source-overwritten-during-ingest.md)
- [The Spanish page gave reasons in English](spanish-page-gives-english-reasons.md)
- [After a change of director, a spare twin took the name of a working edge](spare-twin-takes-name.md)
- [A change of speed spends 200 ms waiting for a route, and then starts late](speed-change-late-at-frozen-edge.md)
- [A change of speed showed its first frame after 500 ms](speed-change-starts-late.md)
- [With no quorum, a change of speed in a waiting "continue" is refused late](speed-in-outage-refused-late.md)
- [A valid chunked request that arrived in pieces aborted the studio](split-last-chunk-aborts-studio.md)
- [The handover at an orderly stop could lose acknowledged saves](stale-heir-loses-saves.md)
- [One stale read made ingest delete what it had just published](stale-read-deletes-lecture.md)
- [With no director, room that a node gives up at a stall does not come back](stall-without-director-closes-node.md)
- [`/start` answered before the release](start-before-release.md)
- [A read that lagged during a listing was never repeated](start-in-lag-keeps-lecture-open.md)
- [A page from a starting edge was refused while other edges had room](starting-edge-names-only-itself.md)
- [`convoy stats` always failed with an encrypted etcd](stats-etcd-tls.md)
- [During an upgrade, `positions status` advised `accept-loss`](status-advises-loss-in-upgrade.md)
- [The installation's last check showed false TROUBLE lines](status-alarms-after-install.md)
- [`convoy status` showed no trouble while the bucket gave no object](status-blind-to-volume-outage.md)
- [With the library mounted nowhere, status showed no trouble, and `lectures` an empty list](status-silent-when-no-library-is-mounted.md)
- [`convoy status` showed no trouble while no edge reached the store](status-silent-without-store.md)
- [Streams ran faster than the manual's 4.5%](steering-passes-stated-limit.md)
- [After a final refusal, a step by one frame undoes the seek before it](step-after-refusal-undoes-seek.md)
- [A capture of still slides in Matroska was refused as undecodable](still-slides-refused.md)
- [A copy that stopped in an upload refused that lecture once it was replaced](stopped-copy-refuses-replaced-lecture.md)
- [Without a quorum, an upload waited a second for each part](store-outage-slows-uploads.md)
- [A caption track of 0.5.0 still could not be deleted](stored-caption-track-still-cannot-be-deleted.md)
- [A long cue that 0.5.0 had stored stopped `lectures export`](stored-long-cue-stops-export.md)
- [A track of 0.5.0 with many overlapping cues kept every other language out](stored-overlaps-block-other-captions.md)
- [In a nearly full cluster, streams never move back to their own zone's idle servers](streams-stay-away-from-idle-home.md)
- [Small faults of the student's pages](students-pages-small-faults.md)
- [A studio's 401 was not the documented JSON](studio-401-is-not-json.md)
- [A studio that started before its mount confirmed uploads, and lost them](studio-before-mount-loses-upload.md)
- [Without a quorum, a studio took a spent link](studio-takes-spent-link.md)
- [A studio without FFmpeg failed others' uploads](studio-without-ffmpeg-fails-others-uploads.md)
- [A replica that kept stalling was named late](stuttering-replica-named-late.md)
- [Common SubRip styling showed as text](styling-orders-shown-as-text.md)
- [Subtitle tracks lost backslashes and gained others](subtitle-track-garbled.md)
- [A superseded viewing was sent back](superseded-viewing-is-sent-back.md)
- [A `seek` with `switching` after a `halt` started 720 ms late](switch-after-halt-late.md)
- [A switch of rendition began at a frame that had been sent](switch-repeats-frames.md)
- [A class that switched to a larger rendition overfilled the link with key frames](switch-up-piles-key-frames.md)
- [A `handover` with `switching` got a lead-in with no key frame](switching-handover-cuts-lead-in.md)
- [One click took over another course's lectures](take-over-by-one-click.md)
- [A take-over moved last term's figures to the new course](take-over-moves-figures.md)
- [A take-over opened a lecture that was scheduled for later](take-over-opens-scheduled-lecture.md)
- [A take-over skipped lectures that the new course already borrowed](take-over-skips-shared-lectures.md)
- [Taking an offer in a pause left no way back](taken-offer-drops-paused-place.md)
- [Taking an offer did not keep the place that was left, if another device had continued from it](taken-offer-loses-left-place.md)
- [In a full cluster, "Continue from 20:01" ends a playing student's stream and gives their place away](taking-offer-in-full-cluster-stops-lecture.md)
- [A teacher's tab signed itself in again after Sign out](teacher-signed-in-again-after-sign-out.md)
- [A WAV file with ten channels was refused](ten-channels-refused.md)
- [A node asked a throttling store for the same descriptions with no end](throttled-rereads-never-end.md)
- [Two devices that started together outbid each other's tickets, and neither was saved](ticket-duel.md)
- [After two replicas had restarted, all tickets were renewed together every ten minutes](tickets-renew-together.md)
- [A search matched a course's code that the student never sees](title-search-matches-hidden-code.md)
- [The title search missed "E-mail" for "email"](title-search-minds-hyphens.md)
- [A token from just after a sign-out was void](token-after-sign-out-is-void.md)
- [A token with a final newline loaded, and never played](token-with-newline-never-plays.md)
- [An edge took tokens in plain text from any network](tokens-in-plain-text.md)
- [A power cut that tore unsynced writes stopped the shard](torn-last-writes-stop-shard.md)
- [The totals left out an edge that stuttered, and a returned director showed no viewers](totals-leave-out-a-stuttering-edge.md)
- [The transcript's box showed Chinese and Thai lines that lack the word](transcript-box-finds-unspoken-words.md)
- [The transcript's box missed Korean and Arabic words, and parts of compounds](transcript-box-misses-words.md)
- [The transcript's box disagreed with the course's search](transcript-filter-disagrees.md)
- [A trim dropped a caption that lay wholly in the part that the teacher kept](trim-drops-first-caption.md)
- [A trim that emptied a caption track took the lecture out of the search](trim-without-cues-breaks-search.md)
- [Captions that an edit had cut off an MP4 file's end were stored](trimmed-end-keeps-cut-captions.md)
- [A trim within a cue made all of a lecture's captions late](trimmed-mkv-shifts-captions.md)
- [A lossless trim made all the captions of an MP4 file early](trimmed-mp4-shifts-captions.md)
- [A trimmed lecture's plots did not line up with its bar](trimmed-plots-miss-the-bar.md)
- [TTML's ruby readings became part of the sentence](ttml-ruby-joins-the-text.md)
- [An edge that was turned away served by its old map](turned-away-edge-serves.md)
- [An edge that was turned away after it had a map served on](turned-away-late-still-serves.md)
- [A tus `HEAD` did not give back the client's metadata](tus-head-rewrites-metadata.md)
- [Two studios with one name took each other's job for ever](twin-studios-never-convert.md)
- [Damage to two write-ahead logs went unnoticed](two-damaged-logs-lose-a-save.md)
- [Two directors with one name were both elected](two-directors-one-name.md)
- [Two players of one lecture on a page overwrote each other's place](two-elements-overwrite-place.md)
- [A recording with over a hundred stretches on one channel could not be ingested](two-microphones-refused.md)
- [A change of speed and a pause could shrink the picture on a good link](two-runs-shrink-picture.md)
- [Two claims in flight got tickets for ever](two-saves-get-tickets-for-ever.md)
- [Two tabs that opened one link together signed each other out](two-tabs-of-one-link-sign-out.md)
- [Two tabs that start together on a fast path are told `no_quorum` by a healthy store](two-tabs-told-no-quorum.md)
- [Typed chapters were dropped](typed-chapters-dropped.md)
- [In a frame that may not ask, a double click on Choose sent two answers](unasked-double-click-picks-twice.md)
- [One student's seeks without a lead-in overfill the link](unbooked-seeks-stall-playing-viewers.md)
- [A colleague's other edit keeps an open editor from replacing captions](unchanged-captions-conflict.md)
- [A node that was away for over a day came back drained](undrain-forgotten-after-a-day.md)
- [The zones' outlook takes an unfinished growth for a shard of five](unfinished-growth-passes-for-five.md)
- [An upload that was never completed was published](unfinished-upload-published.md)
- [`play()`, `playbackRate` and `pause` were not as for a video](unlike-a-video-element.md)
- [A studio without its mount acknowledged notes on viewings](unmounted-studio-swallows-notes.md)
- [Unmuted with a key, a lecture played on in silence](unmuted-by-key-stays-silent.md)
- [An unplayed page hid that its lecture was removed or replaced](unplayed-page-hides-removal.md)
- [Each unread answer held its own copy of a file](unread-files-copied.md)
- [A client that sought and did not read grew the edge by 150 MiB](unread-lead-ins.md)
- [`status` showed no trouble on a node that could read no description](unreadable-description-unreported.md)
- [An edge that could serve nobody counted as the reserve](unready-edge-counts-as-reserve.md)
- [A stream server that had lost its library still counted as the reserve](unready-server-counts-as-reserve.md)
- [A launch that could not be signed ended the edge](unsignable-launch-ends-edge.md)
- [`convoy up` could not start after a drain](up-after-drain.md)
- [A lecture that was begun before the upgrade and finished after it was not watched](upgrade-denies-watched.md)
- [After an upgrade, a student's own launch ended her open lecture](upgrade-ends-open-lecture.md)
- [The rolling upgrade from 0.3.0 breaks the rate](upgrade-handover-overfills.md)
- [After the upgrade, other users could still read the originals of 0.5.0](upgrade-leaves-originals-readable.md)
- [An upgrade replaced a config that had never been edited](upgrade-replaces-unedited-config.md)
- [An upgraded store's backup was restored to the students of `none`](upgraded-backup-not-renamed.md)
- [An upload waited for room without a word](upload-without-room-waits-silently.md)
- [Posting a launch again undid a sign-out](used-launch-undoes-sign-out.md)
- [Victims overfill a link that another program uses steadily](victims-overfill-shared-link.md)
- [With no quorum, a recovering viewer's save waited a second behind an earlier one](victims-save-waits-behind-earlier-one.md)
- [Victims wait for good beside a drained edge that is running and empty](victims-wait-beside-drained-edge.md)
- [A viewer who keeps up is detached as `slow_reader`](viewer-who-keeps-up-cut-as-slow.md)
- [A caption's tag that ended in an arrow would end its cue in a browser](voice-tag-ends-in-arrow.md)
- [A link that waited for the store undid a Sign out](waiting-link-undoes-sign-out.md)
- [A lecture stayed "Watched" when it was watched again](watched-again-stays-watched.md)
- [In a quiet store an erased id stayed in the files](weekly-compaction-never-comes.md)
- [A restore left out what a once-erased student had saved since](went-back-drops-returned-student.md)
- [After two disks were lost, the only device that played was told `superseded`](went-back-supersedes-lone-device.md)
- [A platform could not withdraw its last key](withdrawn-keys-still-trusted.md)
- [A studio that woke published a lecture that had been removed](woken-studio-revives-removed-lecture.md)
- [One costly second closed a lightly loaded machine for fifteen](young-cluster-refuses-for-eight-seconds.md)
- [An AVI file whose end was still zeros lost that part unnoticed](zero-padded-avi-loses-end.md)
- [Sixteen zero bytes shut every signed-in student out of an edge](zeroed-record-shuts-out-sign-ins.md)
- [Zeros in an AVI file that was written to a pipe lose that part unnoticed](zeros-in-piped-avi-silent.md)
- [Zeros from an unfinished copy lost part of a recording with no warning](zeros-lose-recording-silently.md)
- [etcd is open by default](K34-etcd-is-open.md)
- [A backup beside an outdated ledger lost a student who had come back](backup-beside-ledger-copy-drops-returner.md)
- [A piece of over 16 MiB was stored in a bucket, and could not be read back](bucket-cannot-give-large-pieces.md)
- [On a network that refuses WebSockets, what played from the buffer was never saved](buffer-on-blocked-network-is-not-saved.md)
- [`--check` passed a config that the node's user could not read](check-passes-unreadable-config.md)
- [`--check` passed configs with which the node did not start](check-passes-what-does-not-start.md)
- [Of 30 students who opened a course's page together, 24 were refused their progress](class-is-refused-its-progress.md)
- [A lecture that was hidden while no director ran played after a restore](closing-without-director-is-forgotten.md)
- [A teacher who mended a caption file was told that the service was down](corrected-caption-file-says-unreachable.md)
- [One damaged answer from the bucket became the lecture](damaged-read-becomes-the-lecture.md)
- [A drain gave each paused viewer a stream, and so filled every slot](drain-gives-paused-viewers-streams.md)
- [With no studio listed, `erase` succeeded and left the summaries](erase-with-no-studio-listed-keeps-summaries.md)
- [After several erasures in a second, a new press of Play saved nothing](erasures-add-up-their-margins.md)
- [A new library looked unmounted after a conversion that failed](failed-first-list-looks-unmounted.md)
- [Text is lost if its save fails after the lecture was left](failed-save-loses-typed-text.md)
- [A store that was founded under a fast clock took today's places for expired](fast-clock-at-founding-expires-places.md)
- [A store that was founded under a fast clock refused every new link](fast-clock-at-founding-refuses-links.md)
- [Six caption formats lost or misplaced cues in silence](ffmpeg-loses-and-misplaces-cues.md)
- [After a restore, a hidden lecture played if an outdated node started first](first-node-up-reopens-hidden-lecture.md)
- [A full disk tore `LEDGER.viewings` for good](full-disk-tears-viewings-file.md)
- [A look at a search result became the student's progress](glance-becomes-progress.md)
- [Glances made before a restore cost the student's real place](glances-make-restore-drop-real-place.md)
- [After 128 skips, unbroken play counted for nothing](half-an-hour-of-play-is-dropped.md)
- [An upload whose publishing failed could not be cancelled, and later played](half-published-upload-cannot-be-cancelled.md)
- [A held key carried one lecture's time into the next](held-key-seeks-in-next-lecture.md)
- [A stream server whose packets were held for over half a second was never named](held-packets-name-no-stream-server.md)
- [A stream that had been handed over slowed too soon, and one covered delay broke the rate](held-stream-forgets-its-lead.md)
- [On HLS, a click on the bar stored an erased student's place again](hls-drag-saves-after-erasure.md)
- [HLS never began once the page's own edge had died](hls-fails-with-home-edge.md)
- [On HLS, a short look elsewhere erased the student's place](hls-look-elsewhere-erases-place.md)
- [On HLS, playing the old recording made the new one Watched](hls-old-recording-counts-as-watched.md)
- [On HLS, refused saves never asked for a new token](hls-refused-saves-get-no-new-token.md)
- [HLS stood in silence for 20 to 37 s after its edge failed](hls-stands-after-its-edge-fails.md)
- [An open HLS page started at a place that the student had left](hls-starts-at-outdated-place.md)
- [A studio whose own disk hung kept its upload for ever](hung-disk-keeps-claim.md)
- [One hung disk deleted an acknowledged place from every replica](hung-disk-shuffles-and-loses-places.md)
- [After a restore, a token for a lost lecture opened another course's](id-that-no-disk-heard-is-reused.md)
- [Ctrl-C in the first `convoy up` left a folder that did not start again](interrupted-first-up-never-starts.md)
- [Two mistakes of the simulations' judges](judges-of-rest-and-presumed-play.md)
- [A bucket's lag of a few seconds failed a confirmed upload](lagging-part-fails-upload.md)
- [A part with a wrong ETag was confirmed](lagging-read-confirms-damaged-part.md)
- [Taking a lecture out of a course was confirmed and not done](lagging-read-confirms-unlink.md)
- [A replica that lagged deleted, revived and misordered places](lagging-replica-judges-places.md)
- [A sick edge with 9,000 viewers still had 3,900 after 20 s](large-sick-edge-drains-late.md)
- [An edge that was let run a quarter of the time never closed its door](late-edge-admits-everyone.md)
- [A pause that was saved late jumped the order](late-pause-is-dated-by-its-arrival.md)
- [Two late saves from before the cap brought a left place back](late-save-after-cap-pushes-out-place.md)
- [A late save took a later place at the same frame for its source](late-save-replaces-later-place-at-same-frame.md)
- [Frames that were over 300 ms late were not counted as late](latest-frames-are-not-counted.md)
- [The latest ledger was called outdated for good](latest-ledger-is-called-outdated.md)
- [After a restore of the library, an edge brought an erased student's summary back](library-restore-forgets-erasure-for-open-tab.md)
- [A list added a twin of a lecture whose course had its own release](list-adds-twin-of-rescheduled-lecture.md)
- [A restore lost an upload that was confirmed before the backup began](live-backup-loses-converted-upload.md)
- [A long first message shortened the starting cushion](long-first-message-shortens-cushion.md)
- [A first packet of sound that is said to last long draws a false warning](long-first-sound-packet-warns.md)
- [`lectures measure` deleted what `lectures extras` had just made](measure-deletes-extras.md)
- [A missing note in etcd vouched for an outdated ledger](missing-note-vouches-for-ledger.md)
- [`accept-loss` on a healthy store voided every link](needless-accept-loss-voids-links.md)
- [Behind nginx, downloads got 502 while six of nine edges were well](nginx-download-gives-up-beside-good-edges.md)
- [A token with `"link": null` was refused](null-link-claim-is-malformed.md)
- [After a loss of data, an old disk's place went before a later save from HLS](old-disk-beats-later-hls-save.md)
- [Places of 0.6.0 gave and took Watched wrongly](old-places-give-and-take-watched.md)
- [One save from an old tab wiped Watched of the new recording](old-recording-wipes-watched.md)
- [Course pages that were left open used up an edge's allowance for progress](open-course-pages-starve-progress.md)
- [`lectures original` left a short file, or wrote a replaced recording without a word](original-is-short-or-outdated.md)
- [A search for `O'Brien` missed `O´Brien`](other-apostrophes-are-not-found.md)
- [A class that resumed after a break cost other viewers the rate](paused-class-is-not-booked.md)
- [One forgotten tab kept a drain from ending](paused-tab-blocks-drain.md)
- [A link's moment that had played came back in place of the student's place](played-link-moment-returns.md)
- [A page of 0.6.0 that played through the upgrade did not get Watched](playing-through-upgrade-denies-watched.md)
- [`raise-format --ignore-silent` was final though it left no quorum](raise-format-leaves-no-quorum.md)
- [One failed read on a studio's disk dropped sound from a lecture](read-error-damages-lecture.md)
- [A student who waited at a hidden lecture was never offered Play](release-now-reaches-no-waiting-student.md)
- [A dead replica whose address had a new node could not be forgotten](renamed-replica-cannot-be-forgotten.md)
- [`replace` put most of a shard in one zone, if a replica there was down](replace-beside-down-replica-fills-zone.md)
- [A restore published an upload that its teacher had cancelled](restore-publishes-cancelled-upload.md)
- [A restore took Watched, and a first save, from a student who had come back after an erasure](restore-takes-watched.md)
- [A restore undid a later cut-off for links](restore-undoes-link-cut-off.md)
- [With no director, `lectures restored` stopped at the first closed lecture](restored-without-director-stops-halfway.md)
- [A replica that had been down brought back places that were left](returning-replica-revives-left-places.md)
- [Setting `lecture` to the value that it had stopped the lecture](same-lecture-attribute-stops-play.md)
- [SAMI captions showed HTML tags as words, and lost their speaker](sami-shows-its-tags.md)
- [A screen recording is converted in pieces, and then again whole](screen-recording-is-converted-twice.md)
- [An edge called itself sound after a freeze, and its victim went on unsaved](seed-9705121.md)
- [After a return from HLS in a pause, a seek was not saved](seek-after-return-from-hls-is-not-saved.md)
- [Setting the courses gave a lecture to another course](setting-courses-changes-owner.md)
- [Four short stalls of one stream server refused every newcomer](sick-stream-server-shuts-newcomers-out.md)
- [An interlaced recording whose size changes at a seam is refused](size-change-at-seam-refuses-recording.md)
- [When slots ran out, most refusals named the processor](slot-shortage-blamed-on-processor.md)
- [A place that was saved under slow clocks expired at the next look](slow-clocks-expire-fresh-place.md)
- [Small faults of the students' pages](small-faults-of-the-students-pages.md)
- [After the upgrade, a link that 0.6.0 had spent was a valid token](spent-link-is-a-token-after-upgrade.md)
- [A played `?t=` cancelled the same moment in a link to another lecture](spent-link-moment-spoils-next-link.md)
- [Setting `start` with the lecture that was playing did nothing](start-with-same-lecture-does-nothing.md)
- [Status said that all was well while replicas were gone, or an edge saved nothing](status-says-all-is-well.md)
- [A slide that stands for a minute exhausts memory](still-slide-exhausts-memory.md)
- [Smaller faults of studios and of the bucket's client](studios-smaller-faults.md)
- [The teacher's page refuses sound work, or names the wrong trouble](teachers-page-refuses-or-misleads.md)
- [Two tests of the library raced with a studio's sweep](tests-race-with-the-sweep.md)
- [A cut within a still slide puts the picture ahead of its sound](trim-in-still-slide-shifts-picture.md)
- [After a trim, what played from the buffer was never saved](trim-loses-play-from-buffer.md)
- [A trim makes dips at both ends of the plot](trim-makes-dips-in-the-plot.md)
- [After a trim, the director dropped an edge's link again and again](trim-throws-edges-off-director.md)
- [A place that a trim had cut off hid the student's later place](trimmed-off-place-hides-progress.md)
- [Two backups with `--keep 1` deleted each other](two-backups-delete-each-other.md)
- [Two runs of `lectures restored` left lectures that could not be released](two-restoreds-leave-lectures-behind.md)
- [Two stalls shrank the picture on a link that was 25 times fast enough](two-stalls-shrink-the-picture.md)
- [Of two devices that started in one outage, the earlier press could go first](two-starts-in-one-outage.md)
- [A time typed as `45.30` was taken for 45 seconds](typed-minutes-become-seconds.md)
- [A place that the student had jumped over was hidden as watched past](unplayed-place-is-hidden.md)
- [After the upgrade, other users could read an edge's files](upgrade-leaves-data-readable.md)
- [The changelog's upgrade did not work as written](upgrade-steps-do-not-work.md)
- [A used link opened in a new store](used-link-opens-in-new-store.md)
- [In a bucket with versions, an erased student's viewings stayed readable](versioned-bucket-keeps-erased-student.md)
- [A course's page that stayed in view never learnt of other devices](visible-page-misses-other-devices.md)
- [Students who are still watching stay in the plot as leavers](watchers-count-as-leavers.md)
- [A lecture with wrong colours or wrong edits is published with only a warning](wrong-picture-with-only-a-warning.md)
