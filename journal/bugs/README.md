# Bugs

One file for each: who found it, how it showed, its cause, the fix and its test. Those that are not wholly fixed come first. [Speed](../cost-of-the-fixes.md) has the timings.

| Name | Bug | State | What the fix cost |
|---|---|---|---|
| [back-signs-out](back-signs-out.md) | Back signed a student out where the browser denies storage | fixed where [a cookie](../one-time-links.md) can be kept | Where storage and cookies are denied, Back signs the student out. |
| [blackout-of-500-ms](blackout-of-500-ms.md) | A blackout of 500 ms between nodes interrupts viewers | open | time |
| [browser-tests-fail-in-firefox](browser-tests-fail-in-firefox.md) | Browser tests failed with `TEST_BROWSER=firefox` | no fault of the product was found | none |
| [busy-edge-breaks-fraction](busy-edge-breaks-fraction.md) | A nearly full edge steers less, and the streams pass the bound | fixed for a full link, and open for a full core | streams, and on that core some refusals |
| [capacity-that-vanishes](capacity-that-vanishes.md) | Links and processors that hold less than they seemed to | open | none |
| [changes-never-pass-failing-studio](changes-never-pass-failing-studio.md) | nginx did not pass over a studio that answered 503 to a POST | partly fixed | the proxy's settings must be written again. A creation without a `key` that is sent again may leave an empty upload |
| [closed-pause-goes-second](closed-pause-goes-second.md) | A pause in a stall of the store stayed behind an older place if the student then left | partly fixed | none |
| [drain-stacks-key-frames](drain-stacks-key-frames.md) | Draining an edge under a class on slides breaks the rate for good | fixed, but for the window that holds the move | A stream that is moved merges with no other for 10 s |
| [edited-backup-opens-hidden](edited-backup-opens-hidden.md) | An edit of a backup opened a lecture that was hidden since | partly fixed | none |
| [frames-new-tab-is-signed-out](frames-new-tab-is-signed-out.md) | A tab that is opened from another site's frame is not signed in | open | none |
| [halved-link-strands-viewers](halved-link-strands-viewers.md) | A lone edge's halved link stays full, and a few who are shed never hear it | fixed in simulation, and kept in the few real runs that were made. See [the fix](#the-fix). Those who stay [still lose the rate](K17.md) at first | A node also refuses newcomers while a full queue drops its packets. After a collapse to a seventh, an edge may shed twice and keep a fifth of those who would fit |
| [heirs-change-often](heirs-change-often.md) | Standbys move more often than a first test allowed | open | none |
| [held-key-piles-lead-ins](held-key-piles-lead-ins.md) | The last seek of a held arrow key waits behind the lead-ins of the others | open | On a clean 3 Mbit/s link the first frame takes 0.7 to 1.1 s after ten repeats |
| [hls-fails-with-home-edge](hls-fails-with-home-edge.md) | HLS never began once the page's own edge had died | partly fixed | a page whose first WebSocket fails fetches hls.js, although it may never need it |
| [hung-disk-may-stall-sending](hung-disk-may-stall-sending.md) | A hung disk could stall a stream server's sending thread | open, and never seen | that server's viewers move to others, as after a failure |
| [K1-two-old-disks-lose-a-save](K1-two-old-disks-lose-a-save.md) | Two old disks of five answer without an acknowledged save | open | none |
| [K11-zone-fault-on-full-cores-sends-back](K11-zone-fault-on-full-cores-sends-back.md) | Viewers went back in zone faults on full processors | open | none |
| [K12](K12.md) | An edge that was cut off from the store left its viewers unsaved, if there was no director or no room | fixed, wherever a stream server reaches the store | stream servers should be let through to the store's port. While a shard is down, each edge makes one more handshake a second with a stream server, for each silent replica |
| [K12-old-players-go-back](K12-old-players-go-back.md) | With no quorum, players of 0.5.0 and earlier go back although nothing has failed | open | none |
| [K16](K16.md) | K16: a link whose rate nobody stated fills, and playing viewers lose the rate | open | In a steep rush, one edge's narrow way refuses newcomers for a few seconds |
| [K17](K17.md) | K17: a link or a core that halves costs everyone on it the rate | open | none |
| [K19](K19.md) | K19: refusals are late when newcomers come faster than an edge shakes hands | open | none |
| [K20](K20.md) | Starts miss 500 ms near a failure | fixed, but for [K20-web-player](K20-web-player.md) | none |
| [K20-restore-while-down-reuses-id](K20-restore-while-down-reuses-id.md) | A restore with the cluster down reused an id | partly fixed | `lectures restored` needs a running node |
| [K20-web-player](K20-web-player.md) | The web player's starts near a frozen edge | partly fixed | Behind a proxy, an action's first handshake is cancelled after 235 ms if a rival waits, where it had 300 to 320 ms. A page downloads one poster though it has it in the cache. |
| [K21-killed-edge-loses-figures](K21-killed-edge-loses-figures.md) | A killed edge loses its notes on viewings | open | none |
| [K22](K22.md) | About one fresh seed in 2,000 fails | a tally. Each seed has its own file and state | none |
| [K23](K23.md) | A window holds too many frames after a queue vanishes, or after a burst | partly fixed | A fast stream keeps its viewers' longest round trip as a margin: +4.3% at 32 ms and +3.6% at 100 ms, where it ran at +4.5%. So distant viewers merge more slowly. An edge reads each playing viewer's socket state once a second |
| [K24](K24.md) | K24: multicast broke the rate with 20,000 viewers | open | none |
| [K25](K25.md) | K25: no release night has passed on separate machines | open, and carried on in [stolen-time-breaks-promises](stolen-time-breaks-promises.md) | none |
| [K25-spent-link-served-without-quorum](K25-spent-link-served-without-quorum.md) | Without a quorum, an edge played on for a spent link | partly fixed | in an outage, a read every 5 s for each connected bare token |
| [K26](K26.md) | K26: the rate breaks past one delay of 250 ms in 10 s | open | none |
| [K26-spent-link-opens-after-restore](K26-spent-link-opens-after-restore.md) | A link that was used after the backup opens again | fixed where the edge's data folder outlives the store | an edge with unexpired used links reads up to eight records a second, and keeps up to 3.2 MB on its disk |
| [K27-restored-tabs-stay-signed-in](K27-restored-tabs-stay-signed-in.md) | A browser that restores its tabs stays signed in | open | none |
| [K28-outdated-ledger-revives-erased-student](K28-outdated-ledger-revives-erased-student.md) | An outdated ledger brought an erased student back | fixed where etcd outlives the store | `erase`, `sign-out`, `backup` and `restore` each need etcd, and fail after 10 s without it. All but `restore` do their work first |
| [K29](K29.md) | K29: a start waits behind a failure's handshakes at a busy proxy | open | none |
| [K29-erasure-misses-copies](K29-erasure-misses-copies.md) | An erasure does not reach earlier backups, `set-aside` files or dead disks | open | none |
| [K30](K30.md) | K30: tests that were loosened after a failing run | fixed, but for the stall that the ten-slot seeds still find | none |
| [K30-renditions](K30-renditions.md) | `renditions.test.ts` let a slow link pass for a dead edge for 3 s | no bug | none |
| [K31](K31.md) | K31: promise 5's bounds rose to pay for the rate budget | no bug | none |
| [K31-one-pass-takes-reserve-on-each-edge](K31-one-pass-takes-reserve-on-each-edge.md) | One pass takes a stream from the reserve on each edge | fixed while a director is in reach. Open without one | While the reserve is in use, each edge hears up to 128 claims a second, of 28 bytes, from every edge |
| [K33-flood-of-requests](K33-flood-of-requests.md) | A flood of requests keeps newcomers waiting | open | none |
| [K34-etcd-is-open](K34-etcd-is-open.md) | etcd is open by default | it lets nobody in, and leaks nothing about a student. Whoever reaches it can still spoil its values | none |
| [K35-no-issuer-shares-first-issuers-places](K35-no-issuer-shares-first-issuers-places.md) | Students with no issuer share places with a first issuer that 0.3.1 chose | open | none |
| [K36-connections-outlive-tokens](K36-connections-outlive-tokens.md) | A connection outlived its token for ever | fixed. The other caveats of the security page are judged below | a connection is closed about a day after its token expired, also in mid-lecture |
| [K39-cluster-stays-collapsed](K39-cluster-stays-collapsed.md) | Edges whose processors are full stay collapsed | open, and much milder in simulation. The run that showed it was not repeated | A node that collapses keeps about a third of its work. Its room returns within 2 minutes, or 15 if it collapses again |
| [K4-edge-takes-retired-machines-store](K4-edge-takes-retired-machines-store.md) | A restarted edge saved into a store that retired machines had founded | partly fixed | a shard's members keep dialling the addresses that they replaced, ten times a second. Another store cannot be founded at such an address while they reach it |
| [K41-thousand-nodes-start-at-once](K41-thousand-nodes-start-at-once.md) | 1,000 nodes that start at once on four cores form no cluster | open | none |
| [K44-restart-beside-dead-replica-stops-saving](K44-restart-beside-dead-replica-stops-saving.md) | With one of three replicas dead, an orderly restart of another stopped the shard | fixed for an orderly stop. [A crash has no fix](K9.md) | one of three stops voting at SIGTERM, 1.5 s before it exits |
| [K45-edge-waits-for-bucket](K45-edge-waits-for-bucket.md) | An edge that starts without its bucket plays nothing | open | none |
| [K46-foreign-library-closes-lectures](K46-foreign-library-closes-lectures.md) | An edge with another library closed lectures on the other edges | partly fixed | new fields between nodes. Putting another library in place needs `lectures restored` |
| [K50-unused-link-waits-in-a-cut](K50-unused-link-waits-in-a-cut.md) | An unused link waits at an edge that is cut off | open, by design | none |
| [K57-herd-on-slides](K57-herd-on-slides.md) | A herd on slides takes more streams than simulated, and some start late | open | none |
| [K60-one-costly-second-closes-young-node](K60-one-costly-second-closes-young-node.md) | One costly second closes a young node | fixed, but for the first three seconds | A node's room grows sooner when its work becomes much cheaper |
| [K68-upgrade-stops-saving](K68-upgrade-stops-saving.md) | The upgrade from 0.4.0 stops saving | open | none |
| [K78-crowd-leaves-at-once](K78-crowd-leaves-at-once.md) | A crowd that left at once cost those who stayed the rate | open | none |
| [K8-own-outage-sends-back](K8-own-outage-sends-back.md) | With no quorum, a student's own outage sent them back | partly fixed | optional fields in `play`, `unsaved` and the answers of witnesses. With no quorum, a stalled screen waits one handshake more after its own connection was reset, and 0.7 s at most |
| [K80-start-behind-frozen-edges](K80-start-behind-frozen-edges.md) | A start is late while the first six edges of its route are frozen | open | none |
| [K86-larger-of-two-zones-freezes](K86-larger-of-two-zones-freezes.md) | Of two zones, the one with most replicas freezes, and its viewers go back late | open | none |
| [K9](K9.md) | With one replica dead, a second that restarts never serves | mended by [five replicas](../five-replicas.md). It stays a limit of three | availability |
| [K90-seed-1414372](K90-seed-1414372.md) | Seed 1414372: "5 s of play without a save" | not a bug of the product | none |
| [K95-late-freezes-on-weak-links](K95-late-freezes-on-weak-links.md) | On a slow link the picture froze about 11 s after a start or seek | partly fixed | on the model links of 0.8 to 1.5 Mbit/s, the first step up comes 1 to 4 s later |
| [large-audiences-before-earlier-viewers](large-audiences-before-earlier-viewers.md) | When slots are lost, the newest viewers are not the first to go | open | none |
| [leftovers-of-admission](leftovers-of-admission.md) | Three small leftovers of admission | open | none |
| [listed-zones-merge-apart](listed-zones-merge-apart.md) | Zones that keep their students near take more streams than promise 5 allows | open | streams. Simulated, `brief` takes 24.9/√P against 17, and `study` 11.9 against 8 |
| [look-up-removes-watched](look-up-removes-watched.md) | A look at one moment takes "Watched" from a finished lecture | partly fixed | `viewing` in the answer of `/places` |
| [lossy-links-refuse-starts](lossy-links-refuse-starts.md) | Lossy links to distant stream servers refuse starts of real video | open | time. Those students are told, and their players ask again |
| [mixed-renditions-pass-the-bound](mixed-renditions-pass-the-bound.md) | An audience in three renditions passes the tightest bound on streams | open | none |
| [mp4-track-tags-shown](mp4-track-tags-shown.md) | `<i>` in an MP4 subtitle track is shown as text | no bug | none |
| [old-player-speed-stalls](old-player-speed-stalls.md) | A player that sped up from its buffer without a yes stood still for good | fixed in today's players. Open for those of 3915fcf | A faster speed waits for the edge's answer, and is dropped if no edge is in reach. After one is chosen in a pause the buffer does not fill |
| [open-vote-stops-orderly-restart](open-vote-stops-orderly-restart.md) | With one of three replicas dead, an interrupted `replace` and an orderly restart stopped the shard | fixed, if both replicas had voted | none |
| [own-key-stops-upgrade](own-key-stops-upgrade.md) | A key of the operator's own that looks cut short stops an upgraded node | partly fixed | an upgrade step |
| [pass-serves-another-viewing](pass-serves-another-viewing.md) | A pass is good for any viewing of that student and lecture | fixed on one edge. [Across edges](K31-one-pass-takes-reserve-on-each-edge.md) it was mended later | A player that dials the same edge again, and does not number its requests upward, is a newcomer there until its old connection has gone |
| [pause-after-erasure-is-dropped](pause-after-erasure-is-dropped.md) | In a tab that was open at an erasure, a later sitting was dropped if it ended during a stall of the store | fixed, for players that send `stamp` | one more round trip for such a pause |
| [paused-in-outage-loses-place](paused-in-outage-loses-place.md) | A pause before a viewing's first acknowledgement was not saved | fixed. Since [kept places](../kept-places.md), a pause that cannot be ordered is kept behind the stored place, and `replaces` is gone | the protocol gains two optional fields, `version` and `replaces`. An earlier edge or player ignores them, and behaves as before |
| [players-differ](players-differ.md) | Two differences between the players, and what nobody had tried in a browser | no bug | none |
| [proxy-restart-waits-for-handshakes](proxy-restart-waits-for-handshakes.md) | After a proxy's restart, viewers wait for their handshakes | open | time. The last of 1,200 viewers played 5.6 s after HAProxy was back |
| [restore-drops-notes-of-replaced-places](restore-drops-notes-of-replaced-places.md) | `restore` and `add-shard` dropped the notes of replaced places | fixed, unless a restore gives students other ids | a restore also writes the notes of the last 30 days |
| [restored-old-save-supersedes-lone-device](restored-old-save-supersedes-lone-device.md) | After a restore, the only playing device was told `superseded` | fixed by [kept places](../kept-places.md) | an old disk again outranks every restored save of an earlier release |
| [retried-pause-revives-place](retried-pause-revives-place.md) | After an outage of the store, a paused tab's retry brought back a replaced place | fixed, but for 0.5.0's pages and edges, and retries after 30 days | one more write for a save that replaces or pushes out a place, and an entry of 45 bytes for 30 days, also in backups. One more read for a pause whose viewing has no place |
| [rush-refused-just-freed-slots](rush-refused-just-freed-slots.md) | A rush is refused slots that merges have just freed | open | a few refusals, with up to 2% of the slots free beyond the reserve |
| [seed-1202537](seed-1202537.md) | A newcomer is refused for slots long after the faults | not reproduced | none |
| [seed-1402572](seed-1402572.md) | Viewers go back while three returned replicas wait for a fourth | fixed, in the checker | Saving stopped for 14 s, 9 s of them with four of five replicas running. Twelve viewers went back |
| [seed-4401491](seed-4401491.md) | A start is late when a stream server and then its edge go deaf | not reproduced | One first frame after 683 ms |
| [seed-6300](seed-6300.md) | On a full server of ten slots, a booked viewer was let go and stalled | fixed, but for a race between two edges | at a full server, one who comes back after over 3 s waits for a slot that is not promised |
| [seed-719281](seed-719281.md) | Twelve viewers had 7.6% too many frames | partly fixed | The edge that takes over after a long burst makes one gap of up to 920 ms at the socket, 10 s later |
| [seed-77019221](seed-77019221.md) | With no quorum, victims of a brief cut went on after 3.1 s | open | none |
| [seek-then-play-starts-late](seek-then-play-starts-late.md) | "Continue from", or a paused seek and then Play, took 1 s on a clean 3 Mbit/s link | fixed, if Play comes at once. [A later Play](still-delays-play.md) still waits | A second request. If Play comes too late to overtake the first, but before its answer, the start takes about 50 ms longer on the model link: 990 ms for 938. |
| [severed-or-alone](severed-or-alone.md) | A zone cannot tell a cut from the other zones' death | open | time, one refusal, or play that is unsaved until the cut ends |
| [shared-machine-greets-with-too-many-threads](shared-machine-greets-with-too-many-threads.md) | Edges that share a machine each shook hands on eight threads | partly fixed | An edge that shares its machine with many others uses fewer cores for a burst of handshakes |
| [slow-cores-refuse-stored-video](slow-cores-refuse-stored-video.md) | An edge on slow cores refuses stored video that a faster one carries | open | none |
| [stalling-server-is-used-again](stalling-server-is-used-again.md) | Edges give new streams to a server that keeps stalling | fixed, but for lectures from a bucket | for 10 s after a stall, the other servers of the zone take the new streams, as far as they have room |
| [still-delays-play](still-delays-play.md) | Play soon after a paused seek or a scrub waits behind the sharp picture | open | On a clean 3 Mbit/s link the first frame takes about 0.8 to 1 s |
| [stolen-time-breaks-promises](stolen-time-breaks-promises.md) | Hosts that take much of a machine's time break the rate, and delay saves | open | time. No night has passed on separate machines |
| [tabs-started-together-share-one-pass](tabs-started-together-share-one-pass.md) | Two screens of one account that start together count as one pass | fixed for screens that start on one edge | none |
| [ticket-lists-no-places](ticket-lists-no-places.md) | As a cut of the store heals, a ticket lists none of the student's places | fixed, in that the ticket says so | none |
| [token-stays-in-history](token-stays-in-history.md) | A launch's token stayed in the browser's history | fixed, and later [for plain links](plain-link-stays-in-history.md) and tabs with no storage too | A launch in a tab loads one more small page and its script. |
| [two-tabs-told-no-quorum](two-tabs-told-no-quorum.md) | Two tabs that start together on a fast path are told `no_quorum` by a healthy store | fixed by [kept places](../kept-places.md) | One tab's first save is acknowledged on its retry, within 1.5 s. Nothing is lost |
| [two-unexplained-violations-of-real-video](two-unexplained-violations-of-real-video.md) | Two rate violations among 5,000 viewers of real video | open, and not traced | two windows, in 29.9 million frames |
| [upgrade-keeps-expired-summaries](upgrade-keeps-expired-summaries.md) | After an upgrade, old summaries stayed but `export` hid them | partly fixed | summaries may stay for a second `summary_days` after an upgrade |
| [upgrade-voids-download-links](upgrade-voids-download-links.md) | The upgrade from 0.5.0 voids links to copies | fixed, except for a resumed download that proves nothing | with a link from before the upgrade, `curl -C -` gets 410. The lecture's page gives a new one |
| [waiting-crowd-delays-victims](waiting-crowd-delays-victims.md) | A waiting crowd on a slow link delays a failure's victims | open | none |
| [went-back-supersedes-lone-device](went-back-supersedes-lone-device.md) | After two disks were lost, the only device that played was told `superseded` | fixed. [Kept places](../kept-places.md) ended the last case, a save of 0.3.1 on the same day | see [K2](K2.md#the-third-fix) |
| [young-audience-in-zones-passes-bound](young-audience-in-zones-passes-bound.md) | A young audience in zones passes the bound on streams | open | none |
| [abandoned-replace-returns](abandoned-replace-returns.md) | An interrupted `replace` was carried out by the next one, and stopped a shard | fixed | none |
| [add-shard-copies-no-erasure](add-shard-copies-no-erasure.md) | `add-shard` gave earlier erasures no copy | fixed | `add-shard` reads the whole store once more |
| [add-shard-loses-copied-keys](add-shard-loses-copied-keys.md) | `add-shard` deleted positions that the new shard had lost | fixed | the copy starts over if two of the new nodes restart during it, even with their disks |
| [add-shard-with-one-cut](add-shard-with-one-cut.md) | `add-shard` with one bad new node stopped saving for half of the students | fixed | format and protocol: a layout can name a joining shard, and `add-shard` takes three layouts, not two |
| [added-shard-lacks-first-issuer](added-shard-lacks-first-issuer.md) | A new shard did not know the first issuer | fixed | none |
| [back-past-another-page-signs-in-last-student](back-past-another-page-signs-in-last-student.md) | Back past another page of the same site is still signed in as the last student | fixed | A browser profile has one student at a time |
| [back-restores-last-student](back-restores-last-student.md) | Back brought the last student's sign-in out of the browser's cache | fixed | none |
| [back-shows-cached-place](back-shows-cached-place.md) | After Back, the place came from the browser's cache | fixed | a repeated request from another origin may need its preflight again |
| [back-signs-in-last-student](back-signs-in-last-student.md) | In Chromium, Back after the next student's launch was still signed in as the last | fixed | none |
| [back-uses-other-course](back-uses-other-course.md) | Back within one page still used another course's token | fixed | That Back loads the page again. |
| [back-uses-other-courses-token](back-uses-other-courses-token.md) | Back to one course's lecture used another course's token | fixed | none |
| [back-without-storage-shows-last-student](back-without-storage-shows-last-student.md) | With storage denied, Back showed the last student's page | fixed | Where storage is denied, Back from another page signs the student out, as a reload always did. They open the lectures from their course again. This includes a course page's frame in a browser that blocks other sites' storage. |
| [backup-leaves-sign-out-off-ledger](backup-leaves-sign-out-off-ledger.md) | A sign-out from 0.5.0 or another machine never reached the ledger, so a restore undid it | fixed | none |
| [backup-passes-with-lost-ledger](backup-passes-with-lost-ledger.md) | The nightly backup passed although its ledger was lost | fixed | a backup on a machine that does not have the ledger now exits with 3 |
| [backup-vouches-for-outdated-ledger](backup-vouches-for-outdated-ledger.md) | A backup made an outdated ledger pass | fixed | etcd's note grows by 40 bytes for each student who is erased or signed out, in each store that used the ledger. At first [that filled etcd](erasures-fill-etcd.md) |
| [bad-cue-drops-mp4-track](bad-cue-drops-mp4-track.md) | One bad cue dropped a whole MP4 subtitle track | fixed | none |
| [bad-index-empties-table](bad-index-empties-table.md) | A table with a damaged index was salvaged as empty | fixed | the program links LZ4, which RocksDB already needs. A salvage holds such a table in memory, and needs room for a copy |
| [bad-sector-in-wal](bad-sector-in-wal.md) | An unreadable write-ahead log defeated the salvage | fixed | none |
| [bar-hides-buttons](bar-hides-buttons.md) | The bar pushed its last buttons out of sight | fixed | none |
| [bare-mount-counts-as-reserve](bare-mount-counts-as-reserve.md) | A stream server that starts on an empty folder counted as the reserve | fixed | new fields in deliveries and in a node's report. While an edge lacks the lectures or the platform's keys, the others take fewer newcomers |
| [batch-is-shuffled](batch-is-shuffled.md) | Files that were chosen together were listed in another order | fixed | an upload's record gains `order`, and a lecture's `order` need not be a whole number |
| [binned-lectures-old-figures-move](binned-lectures-old-figures-move.md) | A lecture in the bin at an upgrade gave its figures to a new recording | fixed | none |
| [black-picture-after-sound-alone](black-picture-after-sound-alone.md) | A pause just after leaving the sound alone left the picture black | fixed | none |
| [blackout-silences-edge](blackout-silences-edge.md) | A blackout of 250 ms now and then made a stream server give up a healthy edge | fixed | none |
| [booked-speed-eats-reserve](booked-speed-eats-reserve.md) | Speeding up from the buffer used up the edges' reserve | fixed | An edge that is full for newcomers refuses more actions that play from the buffer, as it does those that do not. A player with a pass may ask up to four edges of a full cluster |
| [booking-mints-pass](booking-mints-pass.md) | A booking gave a newcomer to a full cluster a pass | fixed | A booking with no good pass needs a free slot, even if a stream will pass |
| [brief-clock-jump-deletes-untouched-places](brief-clock-jump-deletes-untouched-places.md) | Five seconds of a fast clock deleted places for good | fixed | places expire later by the time for which most replicas were down, or by a step back of most clocks. The replica's state and its answers have a new field each |
| [brief-silence-says-no-slot](brief-silence-says-no-slot.md) | A stream server's brief silence was answered with `no_slot` | fixed | none |
| [bucket-conversion-timed-out](bucket-conversion-timed-out.md) | Two tests of the studio gave up waiting for a conversion | fixed | the checks take about two minutes longer |
| [bucket-errors-finish-upload-without-lecture](bucket-errors-finish-upload-without-lecture.md) | A bucket's errors marked an upload done, with no lecture | fixed | none |
| [buffered-class-piles-key-frames](buffered-class-piles-key-frames.md) | A class on a slide that leaves its buffers together escaped the booking of key frames | fixed | Such a class takes more streams where the link's rate is known |
| [buffered-speed-overfills-link](buffered-speed-overfills-link.md) | Students who sped up from their buffers overfilled a stated link | fixed | none |
| [busy-laptop-plays-on-in-pause](busy-laptop-plays-on-in-pause.md) | On a busy processor the picture skipped, and played on in a pause | fixed | The sound has gaps where the picture cannot keep up, and the picture shrinks. |
| [busy-page-sends-back](busy-page-sends-back.md) | With no quorum, a page that was busy for 1.2 s went back | fixed | none |
| [cache-dead-after-full-disk](cache-dead-after-full-disk.md) | A stream server that started on a full disk played nothing | fixed | up to 256 MiB of memory while the disk fails or is nearly full |
| [cache-folder-deleted](cache-folder-deleted.md) | A deleted cache folder stopped a stream server for good | fixed | none |
| [calm-second-take-lost](calm-second-take-lost.md) | A calm, silent second take was lost after a moving one | fixed | ingest reads a Matroska or WebM file once more. Joined parts whose clocks run on are refused too, though FFmpeg can read some of those whole |
| [campus-outage-sheds-edge](campus-outage-sheds-edge.md) | A 1.5 s outage of one campus cut an edge's room from 7,400 viewers to 34 | fixed | A link that a rush really fills is found about a second later: see [the figures](longer-route-closes-edge.md#what-it-cost) |
| [cancelled-key-gives-dead-upload](cancelled-key-gives-dead-upload.md) | A cancelled upload's key gave a dead address | fixed | none |
| [cancelled-upload-leaves-a-part](cancelled-upload-leaves-a-part.md) | A cancelled upload left a part for good | fixed | one more read for each part |
| [caption-files-cost-their-square](caption-files-cost-their-square.md) | Two kinds of caption file cost the square of their size | fixed | none |
| [caption-track-cannot-be-deleted](caption-track-cannot-be-deleted.md) | A caption track was stored under a language that the studio then refused | fixed | none |
| [caption-tracks-have-no-limit](caption-tracks-have-no-limit.md) | Caption tracks had no limit, and filled an edge's memory | fixed | a lecture takes no more captions past 64 tracks or 16 MiB. Adding a track reads the others |
| [caption-words-read-as-times](caption-words-read-as-times.md) | Accepted captions could not be read back | fixed | none |
| [captions-replace-other-language](captions-replace-other-language.md) | Spanish captions replaced the English ones | fixed | none |
| [captions-replaced-unasked-under-alias](captions-replaced-unasked-under-alias.md) | A second caption file replaced the first with no question | fixed | a new parameter, `replace=no` |
| [card-click-starts-late](card-click-starts-late.md) | A click on a card took over 500 ms to the first picture | fixed | such a start has a smaller cushion |
| [card-starts-late-with-silent-home-edge](card-starts-late-with-silent-home-edge.md) | While the edge that served the page is frozen, every lecture that it opens starts late | fixed | an edge that suddenly takes over twice as long, and over 100 ms, has its request repeated at one other |
| [catalogue-stuck-on-dead-edge](catalogue-stuck-on-dead-edge.md) | The catalogue was stuck on the edge that had served it | fixed | one more request, with a read of the store, for each visit to the list |
| [checker-excused-by-players-reports](checker-excused-by-players-reports.md) | Two changes to the C++ player's reports let breaches pass the checker | fixed | none |
| [choose-is-dead-after-staying](choose-is-dead-after-staying.md) | After Choose and "Stay", no button answered the platform again | fixed | none |
| [class-at-once-outruns-delay](class-at-once-outruns-delay.md) | A class that started at once on moving video lost the pace | fixed | None |
| [class-cannot-reach-reserve](class-cannot-reach-reserve.md) | In a large, full cluster, a class could not reach the reserve | fixed | `refused` has a new field, `also_try`. With no room anywhere, a victim makes up to three more handshakes in each round |
| [cleared-cache-cannot-restart](cleared-cache-cannot-restart.md) | After its cache was deleted, a stream server could not restart without the bucket | fixed | none |
| [click-consents-unseen](click-consents-unseen.md) | One click consented to an offer that it had raised itself | fixed | a student who answers an offer within 0.8 s is asked again. A player that is out of sight cannot play on over another place |
| [clock-jump-deletes-lectures](clock-jump-deletes-lectures.md) | One studio's wrong date deleted lectures and uploads | fixed | time for which no studio runs delays deletions; new objects under `waits/` |
| [clock-jump-starves-bucket-streams](clock-jump-starves-bucket-streams.md) | With a bucket, a jump of the wall clock stopped playback | fixed | Convoy signs its requests itself, which was tried only against SeaweedFS |
| [clock-jump-stops-rewind](clock-jump-stops-rewind.md) | After a clock jump and a reboot, victims bounced between edges | fixed | none |
| [clock-jump-voids-passes](clock-jump-voids-passes.md) | An edge that restarted with no director judged passes by its wall clock | fixed | Each delivery from a stream server is 10 bytes longer |
| [clock-step-erases-later-saves](clock-step-erases-later-saves.md) | A restore deleted later saves of a student who was erased under a fast clock | fixed | the ledger's lines have one more field, which 0.5.0 ignores |
| [clock-step-revives-erased-student](clock-step-revives-erased-student.md) | After a clock was set back, a restore brought an erased student back | fixed | a backup has one more number, which 0.5.0 ignores |
| [closed-captions-keep-coming](closed-captions-keep-coming.md) | Captions of closed lectures went on downloading | fixed | none |
| [closed-tabs-cost-paused-place](closed-tabs-cost-paused-place.md) | Pages that were closed pushed a paused player out of its booking | fixed | none |
| [closing-drops-unsaved-progress](closing-drops-unsaved-progress.md) | A viewing that a closing stopped did not save its place | fixed | none |
| [closing-then-edits-refuses](closing-then-edits-refuses.md) | Many edits just after a closing one closed a lecture for 31 s | fixed | none |
| [commands-follow-old-store](commands-follow-old-store.md) | The commands took one stale replica for the whole store | fixed | none |
| [companion-blocks-handover](companion-blocks-handover.md) | One student's `due_in_ms` kept every companion from being handed over | fixed | Companions whose times differ by over 40 ms get separate streams, which merge later |
| [companion-stalls-failover](companion-stalls-failover.md) | One viewer who ignored a `ticket` stalled all companions at a failover | fixed | A victim who gets a ticket has only what is left of their 300 ms to save again, and is otherwise detached and recovers alone |
| [continued-place-overwritten-with-zero](continued-place-overwritten-with-zero.md) | Going back to frame 0 erased the place from which a viewing continued | fixed | with no quorum, a viewing that has no acknowledged position goes on unsaved |
| [converting-original-is-readable](converting-original-is-readable.md) | Other users could read an original while it was converted | fixed | none |
| [copied-erasure-drops-later-save](copied-erasure-drops-later-save.md) | A copied erasure kept out a save that was made after it | fixed | none |
| [copied-folder-edit-late](copied-folder-edit-late.md) | In a copied folder, nodes missed an edit for a minute | fixed | speed: each node looks at every description's time each 2 s, where it did each minute |
| [copy-again-revives-deleted-original](copy-again-revives-deleted-original.md) | A second copy brought back a removed lecture's original | fixed | none |
| [copy-keeps-withdrawn-lecture](copy-keeps-withdrawn-lecture.md) | A second `lectures copy` said nothing of what was removed or postponed meanwhile | fixed | a second copy reads each description |
| [copy-loses-figures-and-summaries](copy-loses-figures-and-summaries.md) | A move to a bucket dropped figures and summaries | fixed | a small note in the bucket for each object that is copied |
| [copy-misses-lecture-published-meanwhile](copy-misses-lecture-published-meanwhile.md) | A copy left out a lecture that was published meanwhile | fixed | none |
| [copy-passes-damaged-original](copy-passes-damaged-original.md) | A copy passed a damaged original, and never mended it | fixed | each original is read twice from the folder |
| [copy-publishes-cancelled-upload](copy-publishes-cancelled-upload.md) | An upload that was cancelled between two copies was published | fixed | none |
| [copy-refuses-mended-lecture](copy-refuses-mended-lecture.md) | `lectures copy` refused a damaged lecture for good, once it was mended | fixed | none |
| [copy-refuses-victims](copy-refuses-victims.md) | A file copy on a survivor's machine kept victims out | fixed | victims can again overfill a link that another program uses steadily |
| [copy-skips-lecture](copy-skips-lecture.md) | `lectures copy` silently left lectures behind | fixed | format: a bucket gains `copied/ID`. A second copy fails for a lecture that an older release copied, if it has since been removed or replaced in the bucket |
| [copy-stalls-rewinders](copy-stalls-rewinders.md) | A file copy on a stream server's machine stopped students who had rewound | fixed | victims can again overfill a link that another program uses steadily |
| [copy-stops-at-damaged-note](copy-stops-at-damaged-note.md) | One note that the store could not give stopped a whole copy | fixed | none |
| [copy-stops-at-unnamed-description](copy-stops-at-unnamed-description.md) | Copy stopped at a damaged description in the folder, and did not say which | fixed | none |
| [copy-strands-much-edited-lecture](copy-strands-much-edited-lecture.md) | A second `lectures copy` left a much edited lecture behind | fixed | one empty object for each description that is copied |
| [copy-takes-cut-file](copy-takes-cut-file.md) | `lectures copy` published a file that was cut short | fixed | a copy reads each lecture twice |
| [copy-takes-lecture-without-original](copy-takes-lecture-without-original.md) | A copy took a new lecture without its original | fixed | none |
| [cpp-player-gate-and-lead-in](cpp-player-gate-and-lead-in.md) | Two faults of the web player were in the C++ player too | fixed | none |
| [crash-during-switch-misnumbers-lead-in](crash-during-switch-misnumbers-lead-in.md) | A stream server's crash during a switch sends a lead-in with other frames' bytes | fixed | none, but that such a stream fetches its lead-in twice |
| [crash-under-paused-tab-evicts-place](crash-under-paused-tab-evicts-place.md) | A crash made a paused tab bring back its replaced place | fixed | a paused viewer leaves an interrupted stream, and asks anew for any video that it lacks |
| [crowded-edge-refuses-resume](crowded-edge-refuses-resume.md) | A crowded edge refused every resume of students whose own edge was cut off | fixed | such a student is still refused once, and asks again within a second |
| [current-time-takes-link](current-time-takes-link.md) | Reading `currentTime` gave a link's moment to the wrong lecture | fixed | none |
| [cut-avi-ingested-silently](cut-avi-ingested-silently.md) | An AVI file that was cut between two chunks was shortened with no warning | fixed | Ingest reads the head of each chunk of an AVI file once more. The time was not measured. |
| [cut-director-shrinks-capacity](cut-director-shrinks-capacity.md) | A cut between the director and stream servers has newcomers refused beside idle servers | fixed | none |
| [cut-edge-passes-for-sound](cut-edge-passes-for-sound.md) | An edge that was cut off for under a second passed for sound | fixed | with no quorum, a student's own outage still sends them back if their edge has just lost every stream server |
| [cut-key-file-taken](cut-key-file-taken.md) | A key file that was cut inside a secret replaced the good keys | fixed | A hand-made key with an id of 8 hexadecimal digits and a secret of under 64 needs the line `# whole: ID` above it. |
| [cut-off-edge-keeps-unfed-viewers-unsaved](cut-off-edge-keeps-unfed-viewers-unsaved.md) | An edge that was cut off kept viewers who needed no stream, and never saved them | fixed | none |
| [cut-off-pair-sends-viewers-back](cut-off-pair-sends-viewers-back.md) | An edge that was cut off with a stream server sent viewers back | fixed | if the quorum, the directors and every other edge are all lost, viewers try the dead edges before they come back |
| [cut-poster-published](cut-poster-published.md) | On a nearly full disk, ingest published an empty poster | fixed | none |
| [cut-wmv-ingested-silently](cut-wmv-ingested-silently.md) | An unfinished copy of a WMV or WMA file became a short lecture | fixed | none |
| [damage-after-salvage](damage-after-salvage.md) | After a salvage, a lost table went unnoticed | fixed | none |
| [damaged-description-opens-early](damaged-description-opens-early.md) | An edge with a damaged description went by the old one | fixed | availability: a lecture whose new description cannot be read is left to other nodes at once |
| [damaged-log-delays-studio](damaged-log-delays-studio.md) | A bucket's damaged log delayed a studio's start | fixed | none |
| [damaged-object-stops-library](damaged-object-stops-library.md) | One damaged description in a bucket stopped the whole library | fixed | two more requests after a read that fails |
| [dashboard-misleads](dashboard-misleads.md) | The dashboard misled in five ways | fixed | an edge that has been silent stays out of the totals for about 2 s more |
| [day-old-press-undoes-erasure](day-old-press-undoes-erasure.md) | A press that was over a day old saved after an erasure | fixed | none |
| [dead-edges-return-to-map](dead-edges-return-to-map.md) | One node's return put long-dead edges back in the map | fixed | an edge that was lost with most others gets the map, and any order, up to 4 s after it returns |
| [dead-first-address](dead-first-address.md) | A host whose first address was silent was never reached | fixed | Speed, not measured: three more system calls for each dial. |
| [dead-proxy-raises-no-alert](dead-proxy-raises-no-alert.md) | No alert fired for a proxy that had been dead since the edges started | fixed | an edge that cannot reach `proxy.url` pages until its first request, and then raises a ticket |
| [deaf-edge-holds-last-save](deaf-edge-holds-last-save.md) | A deaf edge kept a stopped viewer's last save for 4.5 s | fixed | none |
| [decoder-errors-stop-picture](decoder-errors-stop-picture.md) | Three errors of the decoder stopped the picture for good | fixed | none |
| [delay-in-rush-closes-edge](delay-in-rush-closes-edge.md) | While viewers were arriving, a longer route closed an idle node for 3 s | fixed | In the steepest rushes on an edge's unstated link, earlier viewers lose the rate again: see [K16](K16.md) |
| [delayed-acks-close-edge](delayed-acks-close-edge.md) | Acknowledgements that came 100 ms late closed an idle edge at eight viewers | fixed | A link that a rush really fills is found about a second later: see [the figures](longer-route-closes-edge.md#what-it-cost) |
| [deleted-captions-stay-downloadable](deleted-captions-stay-downloadable.md) | Deleted captions stayed in a lecture's downloads | fixed | after a change of captions or chapters, downloads and HLS get 409 until the copies are remade, which takes about 50 s for an hour |
| [deleted-hung-lecture-stays](deleted-hung-lecture-stays.md) | A lecture whose description hung stayed unreadable after it was deleted | fixed | none |
| [deleted-lecture-returns-unnamed](deleted-lecture-returns-unnamed.md) | A deleted lecture came back unnamed after an earlier `lectures restored` | fixed | one more request to the director for each of up to 500 deletions. A lecture that is put back by hand is refused until the command runs, also after an earlier run |
| [deposed-director-leads-on](deposed-director-leads-on.md) | A deposed director led on while etcd was away | fixed | a director's first message is no longer empty |
| [digits-ignore-trim](digits-ignore-trim.md) | The digit keys ignored a trim | fixed | none |
| [distant-shard-reported-out-of-reach](distant-shard-reported-out-of-reach.md) | A distant shard is reported out of reach while it saves | fixed | none |
| [double-click-acts-twice](double-click-acts-twice.md) | A double click acted twice | fixed | none |
| [double-click-deletes-two-captions](double-click-deletes-two-captions.md) | A double click deleted two caption tracks | fixed | none |
| [double-click-through-cover](double-click-through-cover.md) | A click as a course page's cover went answered the offer beneath it | fixed | In a frame in Firefox or Safari, or one that the outer page fades or distorts, giving up another place takes two presses, 0.8 s apart. So does "Save it here". |
| [drain-hides-fault](drain-hides-fault.md) | A drained node that was broken counted as ready just after its undrain | fixed | none |
| [drain-last-ready-edge](drain-last-ready-edge.md) | `convoy drain` emptied the last edge that could serve | fixed | a drain that is refused takes 3 s to say so |
| [drain-leaves-keyless-edge](drain-leaves-keyless-edge.md) | `convoy drain` emptied the last edge that could check tokens | fixed | the last sound node of a role cannot be drained while the others are impaired. SIGTERM still stops it |
| [drain-leaves-keyless-edge-again](drain-leaves-keyless-edge-again.md) | Any small trouble let a drain leave only a keyless edge | fixed | a new field in a node's report |
| [drain-lost-after-etcd-outage](drain-lost-after-etcd-outage.md) | A drain that only its node had heard was lost when both it and the director restarted | fixed | an undrain that its node has not heard is lost if etcd loses it and the director restarts |
| [drain-misses-unheard-edge](drain-misses-unheard-edge.md) | `drain` exits with 0 for an edge that the director cannot hear | fixed | the drain of an edge that is frozen or switched off fails, although the order is kept. `--no-wait` still acknowledges it |
| [drain-misses-unheard-server](drain-misses-unheard-server.md) | `drain` exits with 0 for a stream server that the director cannot hear | fixed | the drain of a stream server that is frozen or switched off fails, although the order is kept |
| [drain-order-lost](drain-order-lost.md) | A change of director lost an order to drain or undrain | fixed | new fields on the control link and in etcd's record. The commands take about a second longer |
| [drain-stuck-on-unready-edge](drain-stuck-on-unready-edge.md) | A drain offered its viewers only to an edge that could not serve | fixed | none |
| [drain-to-unusable-edge](drain-to-unusable-edge.md) | A drain kept offering an edge that viewers could not use | fixed | a stream whose first offer fails for another reason may go to an edge that does not own its band |
| [drain-unbooks-paused-viewer](drain-unbooks-paused-viewer.md) | A drain took a paused viewer's booking away | fixed | A paused viewer's move can now be refused for want of room |
| [drained-edge-counts-as-confirmed](drained-edge-counts-as-confirmed.md) | A drained edge that was cut off counted as having confirmed | fixed | while a drained or stopped edge's machine is off, closings are unconfirmed until it is forgotten |
| [dropped-speed-still-shown](dropped-speed-still-shown.md) | A faster speed that a resume had dropped was still shown | fixed | None. |
| [earlier-answer-ends-watch](earlier-answer-ends-watch.md) | The answer to an earlier save hid that the last had none | fixed | none |
| [earlier-backup-blocks-later](earlier-backup-blocks-later.md) | Of two backups of one store, the earlier won if it was restored first | fixed | none known |
| [earlier-backup-wins](earlier-backup-wins.md) | Of two backups of one store, the earlier won | fixed | see [restore-drops-erased-student](restore-drops-erased-student.md) |
| [earlier-link-signs-next-student-out](earlier-link-signs-next-student-out.md) | After an outage, the earlier student's link won | fixed | none |
| [earlier-pause-overtakes-later-device](earlier-pause-overtakes-later-device.md) | After an outage, an earlier pause goes before the device that played last | fixed | `paused_ms` and `stamp` in `save`, in place of the unreleased `follows`. A place that is stored late has the time of its pause, from which it also expires once it is not the first |
| [earlier-releases-erasure-has-no-copy](earlier-releases-erasure-has-no-copy.md) | An erasure by 3915fcf was lost with its shard, or kept out what she saved afterwards | fixed | with two or more shards, each replica reads its erasures at its start and hourly, and sends each to every other shard |
| [earlier-save-passes-gate](earlier-save-passes-gate.md) | A stalled screen went on while a save of an earlier frame was on its way | fixed | One more save after a failure that follows a seek closely. |
| [early-current-time-sticks](early-current-time-sticks.md) | A `currentTime` that was set early was ignored, and never changed | fixed | none |
| [early-link-not-followed](early-link-not-followed.md) | A copied link was not followed before the release | fixed | none |
| [edge-drops-servers-that-director-cannot-hear](edge-drops-servers-that-director-cannot-hear.md) | Edges hang up on sound stream servers that the director cannot hear, so a crash strands viewers for good | fixed | an edge dials a server that is gone about once a second, for a day |
| [edge-starts-with-empty-catalogue](edge-starts-with-empty-catalogue.md) | An edge that started while the store gave no object said that every course was empty | fixed | while a description is unreadable, a list or search that would be empty gets status 503 |
| [edge-with-one-server-stays-in-use](edge-with-one-server-stays-in-use.md) | An edge that reached only some stream servers told players to wait | fixed | While a dead server is still in the map, players of a full cluster ask several edges |
| [edges-defect-to-empty-store](edges-defect-to-empty-store.md) | A short outage moved running edges to an empty store for good | fixed | availability: after a disaster, edges need a restart if some shard's old addresses stay silent |
| [edges-split-over-first-issuer](edges-split-over-first-issuer.md) | After a disaster, two edges disagreed on whose the plain ids were | fixed | saves that are under way when an edge changes to a new store fail, and are sent again |
| [edit-reopens-restored-lecture](edit-reopens-restored-lecture.md) | An edit of a restored description reopened a hidden lecture | fixed | one question to the director for each edit, or a second's wait if it is silent. An edit fails if a bucket's read lags for over 5 s |
| [edited-lecture-stops-in-outage](edited-lecture-stops-in-outage.md) | A cached lecture that had been edited stopped when the store could only list | fixed | none |
| [edited-title-stays](edited-title-stays.md) | An open lecture kept its old title | fixed | none |
| [element-ignores-hidden](element-ignores-hidden.md) | The player ignored `hidden` | fixed | none |
| [emptied-cache-cannot-restart](emptied-cache-cannot-restart.md) | Kept recordings came back only if their folder was deleted too | fixed | none |
| [ended-before-last-datagram](ended-before-last-datagram.md) | With multicast, `ended` could come before the last frames | fixed | none |
| [endless-chunk-line-fills-studio](endless-chunk-line-fills-studio.md) | A studio kept an endless chunk line in memory | fixed | a body's chunk lines may take no more bytes than its data, plus 80 KiB |
| [erase-before-edges-misses-restore](erase-before-edges-misses-restore.md) | An erasure in a new store, before any edge had started, fell on another platform's student | fixed | `erase` with a config that lacks the edges' `[platform]` makes `none` the first issuer of a store that has none yet |
| [erase-leaves-expired-students-id](erase-leaves-expired-students-id.md) | `erase` rewrote no file for a student whose places had expired | fixed | every erasure compacts its slot, even if the student had nothing stored |
| [erase-leaves-marks-in-figures](erase-leaves-marks-in-figures.md) | `erase` left a student's marks in the figures | fixed | a studio reads the figures once more for each erasure. Students who were erased earlier keep their marks until they are erased again |
| [erase-present-issuer](erase-present-issuer.md) | `erase --issuer` with the platform's present address erased nothing | fixed | none |
| [erase-succeeds-without-copies](erase-succeeds-without-copies.md) | `erase` exited 0 although another shard had no copy of the erasure | fixed | while another shard is down, `erase` takes 20 s and exits with 2. The positions are erased at once, as before |
| [erase-without-platform-misses](erase-without-platform-misses.md) | `erase` with a config that lacked `[platform]` made `none` the first issuer | fixed | with no issuer, `erase` of an unknown student needs `--issuer none` until an edge has started |
| [erased-id-stays-in-damaged](erased-id-stays-in-damaged.md) | An erased id stayed for good in `damaged/` | fixed | none |
| [erasure-dated-in-future-drops-later-viewings](erasure-dated-in-future-drops-later-viewings.md) | After a fast clock was mended, `erase` dropped later summaries too | fixed | new notes, `viewings/erased/TIME.STUDENT.ROW` |
| [erasures-blank-others-figures](erasures-blank-others-figures.md) | Erasing students blanked the figures of others | fixed | a mark has 31 bits, and so is its student's alone until a span has five. Upgrade all studios together: one of 0.5.0 may count a student twice in figures that a newer one has written |
| [erasures-fill-etcd](erasures-fill-etcd.md) | Erasures filled etcd | fixed | each `erase`, `sign-out`, `backup` and `restore` reads one key for each earlier erasure |
| [errors-cannot-be-dismissed](errors-cannot-be-dismissed.md) | Errors on the teacher's page could not be dismissed | fixed | none |
| [exact-trim-keeps-cut-caption](exact-trim-keeps-cut-caption.md) | Trimming again from the moved start did not hide an earlier caption | fixed | saving the same trim twice drops that caption |
| [expired-links-hide-a-lost-one](expired-links-hide-a-lost-one.md) | Expired links kept an edge from giving a lost one back | fixed | an edge looks through its used links, at most 100,000, once a second |
| [export-leaves-named-characters](export-leaves-named-characters.md) | `export` left `&eacute;` in captions | fixed | the program links libxml2, which FFmpeg already needs |
| [export-lost-in-power-cut](export-lost-in-power-cut.md) | A confirmed export was empty after a power cut | fixed | two syncs for each export |
| [export-mangles-captions](export-mangles-captions.md) | `export` lost overlapping cues, and changed braces and backslashes | fixed | an export's cue times are rounded to 10 ms |
| [export-moves-captions-after-gap](export-moves-captions-after-gap.md) | An export moved every caption that followed 36 minutes without one | fixed | none |
| [export-on-full-disk](export-on-full-disk.md) | On a nearly full disk, `export` confirmed an unplayable file | fixed | an export is read back once |
| [export-to-full-disk](export-to-full-disk.md) | Commands exited 0 when their output could not be written | fixed | none |
| [failed-remove-half-done](failed-remove-half-done.md) | A removal that failed in a bucket left the lecture marked as removed | fixed | none |
| [failed-syncs-stop-shard](failed-syncs-stop-shard.md) | A passing I/O error on three disks stopped the shard | fixed | after such an error a replica checks all its files before it returns |
| [failing-studio-draws-all-bodies](failing-studio-draws-all-bodies.md) | During one upload, nginx sent every caption file to the studio that had lost its library | fixed | the proxy's settings must be written again. nginx may keep 4 MiB of a request in a temporary file before any token is checked, where it kept 1 MiB |
| [far-expiry-ends-connection](far-expiry-ends-connection.md) | A token that expires in the far future could have its connection closed | fixed | none |
| [fast-clock-defeats-retention](fast-clock-defeats-retention.md) | One replica's fast clock made positions outlive the retention period | fixed | one more field between replicas |
| [fast-clock-evicts-newest-place](fast-clock-evicts-newest-place.md) | After a fast clock, a later place was pushed out before earlier ones | fixed | two devices' saves that reach replicas in different orders may need one more round |
| [fast-edge-clock-defeats-erasure](fast-edge-clock-defeats-erasure.md) | An edge's fast clock defeated `erase` | fixed | a new field in batches |
| [faster-in-outage-freezes](faster-in-outage-freezes.md) | Choosing a faster speed in a silent outage froze the picture for over 4 s | fixed | A faster speed that is granted after 420 ms takes one more request, or two if it came with a resume or a seek. A resume that is not admitted in 420 ms goes on in the buffer's rendition. |
| [few-unreachable-keep-slots](few-unreachable-keep-slots.md) | An edge that was cut off from a few of its viewers kept their slots | fixed | While any sampled viewer has been silent for 1.2 s, the edge asks the kernel about one connection of each stream, a few times a second |
| [fifth-page-of-places-refused](fifth-page-of-places-refused.md) | A large course's page got 429 for its own places | fixed | none |
| [figures-need-writable-library](figures-need-writable-library.md) | Figures got 503 while the library took no writes | fixed | meanwhile they stay as they were last seen. A course's first reading of a lecture still gets 503 |
| [file-name-garbles-title](file-name-garbles-title.md) | A file name that is not UTF-8 gave a garbled title | fixed | none |
| [finished-elsewhere-erases-other-place](finished-elsewhere-erases-other-place.md) | A repeated first save erased a place that was never played from | fixed | none |
| [firefox-frame-scrolls-needlessly](firefox-frame-scrolls-needlessly.md) | In Firefox a question in a frame scrolled the page although it was in sight | fixed | Firefox no longer scrolls to a question that only the outer page's bar covers |
| [firefox-hidden-frame-stands-still](firefox-hidden-frame-stands-still.md) | In Firefox a lecture in another site's frame stands for 1.6 s when it is hidden or scrolled away | fixed | A display that is in sight, but gets under two refreshes a second while the page runs, is no longer waited for. |
| [firefox-hidden-tab-freezes](firefox-hidden-tab-freezes.md) | In Firefox a lecture stood still for 1.6 s when its tab was hidden | fixed | none |
| [firefox-leaves-unsaved](firefox-leaves-unsaved.md) | Firefox saved nothing on the way to another site | fixed | One more save when a student leaves a page. |
| [firefox-misses-covering-bar](firefox-misses-covering-bar.md) | In Firefox, an offer under the page's own bar counted as read | fixed | none |
| [firefox-uploads-changed-file](firefox-uploads-changed-file.md) | In Firefox, a file that changes during its upload becomes a lecture of both files | fixed | the page reads and checksums each file twice, so a large upload pauses before its last chunk. A chunk of 64 MiB passes through memory |
| [firefox-without-cookies-blank](firefox-without-cookies-blank.md) | In a Firefox that blocks other sites' cookies, a launch ended in a blank frame | fixed | none |
| [first-copy-makes-cluster-foreign](first-copy-makes-cluster-foreign.md) | The first copy of a media folder made nodes refuse the cluster's library | fixed | a new field in descriptions, which 0.5.0 passes over |
| [first-issuer-inherits-places](first-issuer-inherits-places.md) | A cluster's first `issuer` got the places of a platform that had none | fixed | a platform that gains an issuer must set `former_issuer = "none"` to keep its places. An edge with no issuer also asks the store which was first |
| [flapping-network-ends-saving](flapping-network-ends-saving.md) | Two outages in a row moved a player to HLS for good | fixed | on a network that drops handshakes in silence, HLS starts 2 s later |
| [floating-picture-wrong-in-pause](floating-picture-wrong-in-pause.md) | In a pause, picture in picture showed black or the wrong slide | fixed | the window's button shows Pause for those 0.4 s |
| [folder-error-after-commit](folder-error-after-commit.md) | A disk error after the deciding rename was reported as "cannot add" | fixed | none |
| [font-names-shown-as-text](font-names-shown-as-text.md) | Styling orders with a font name that is not ASCII showed as text | fixed | none |
| [former-issuer-hides-from-erase](former-issuer-hides-from-erase.md) | Setting `former_issuer` late hid places from `export` and `erase` | fixed | with `former_issuer` set, `erase` needs the shards of both ids |
| [fourth-edge-misses-copied-releases](fourth-edge-misses-copied-releases.md) | Edges beyond the third missed copied descriptions for minutes | fixed | in a folder of over 2,500 lectures, every node again looks at 1,000 descriptions a second, and at all after a change |
| [fragmented-mp4-late-cues-unwarned](fragmented-mp4-late-cues-unwarned.md) | Cues past the end of a fragmented MP4 file are left out with no warning | fixed | none |
| [fragmented-mp4-loses-captions](fragmented-mp4-loses-captions.md) | An MP4 file in fragments lost its subtitle track | fixed | none |
| [frames-sign-out-keeps-key](frames-sign-out-keeps-key.md) | Sign out in a frame left the key to another tab's token | fixed | none |
| [freeze-raises-room](freeze-raises-room.md) | After a freeze of 0.6 s, an edge reckons its room about 6% larger | fixed | The edge may admit a few more viewers than it should, out of the fifth of its processor that it keeps free |
| [frozen-edges-promises-outlive-it](frozen-edges-promises-outlive-it.md) | A frozen edge's promised slots stay taken for up to 13 s | fixed | A link stays awake while its edge's promises take over 1/32 of that server |
| [frozen-store-noticed-late](frozen-store-noticed-late.md) | `convoy status` could show no trouble 10 s after a store froze | fixed | one read of `changed` that gets no answer in 3 s makes that node report an outage until its next scan. The alert waits a minute |
| [frozen-studio-holds-up-others](frozen-studio-holds-up-others.md) | A frozen studio could stop every other studio of a folder | fixed | none |
| [full-cache-disk-never-evicts](full-cache-disk-never-evicts.md) | Once a cache's disk was full, no uncached lecture played again | fixed | one look at the disk's room for each chunk |
| [full-disk-emptied](full-disk-emptied.md) | A replica whose full disk was cleared served with nothing on it | fixed | none |
| [full-disk-truncates-hls](full-disk-truncates-hls.md) | A disk that was full for a moment left HLS with a part of its sound | fixed | none |
| [full-link-locks-out-paused-viewer](full-link-locks-out-paused-viewer.md) | While an edge's reserve is gone, a paused viewer cannot resume on their own booked place | fixed | None, as nothing changed |
| [full-link-refuses-for-processor](full-link-refuses-for-processor.md) | An edge whose link was full refused seeks and resumes for want of an idle processor | fixed | None |
| [full-studio-fails-others-uploads](full-studio-fails-others-uploads.md) | A studio with a full disk failed others' uploads | fixed | if no studio has room, an upload waits, and only the operator is told why |
| [grid-of-frames-blocks-play](grid-of-frames-blocks-play.md) | Twenty frames that are all in the window block Play | fixed | A paused player hangs up once seven other open tabs or frames of the site have been used, and dials again to play. |
| [half-closed-gets-no-answer](half-closed-gets-no-answer.md) | A client that had shut its sending half got no answer | fixed | A client that closes while its answer is being made keeps its connection until that is ready, for 30 s at most. |
| [halts-grow-edge](halts-grow-edge.md) | `halt` messages grew the edge without bound | fixed | none |
| [handover-steals-lead-in](handover-steals-lead-in.md) | Another student's `handover` took away a start's lead-in | fixed | none |
| [handshakes-wait-behind-requests](handshakes-wait-behind-requests.md) | Starts were later than at 3915fcf while edges greeted a failure's victims | fixed | none |
| [haproxy-blip-drops-all-edges](haproxy-blip-drops-all-edges.md) | After a short outage HAProxy marked every edge down | fixed | while no edge is ready, HAProxy asks the unready ones, as nginx does |
| [haproxy-gives-up-with-a-good-edge](haproxy-gives-up-with-a-good-edge.md) | HAProxy answered 503 while an edge was well | fixed | An edge that fails one connection gets no pages until its next health check, within a second or so. |
| [haproxy-launch-not-retried](haproxy-launch-not-retried.md) | HAProxy did not take a launch to a second edge | fixed | Write the settings again, and reload HAProxy. |
| [haproxy-retries-between-keyless-edges](haproxy-retries-between-keyless-edges.md) | HAProxy spent a launch's retries on two edges that answered 503 | fixed | write the settings again, and reload HAProxy. While an edge is down, the others may share the pages unevenly |
| [harmless-edit-unconfirmed-after-restore](harmless-edit-unconfirmed-after-restore.md) | After a restore, a new title answered `confirmed: false` | fixed | none |
| [hdr-without-tags-refused](hdr-without-tags-refused.md) | HDR footage that names only its curve was refused | fixed | none |
| [header-limit-in-pieces](header-limit-in-pieces.md) | Headers that came in pieces passed their limit | fixed | none |
| [healed-cut-drains-edges](healed-cut-drains-edges.md) | When a cut of the store heals for all edges at once, the director drains some of them | fixed | while a shard is cut off, each edge dials its silent replicas twice a second |
| [herd-on-young-edges-moves-many](herd-on-young-edges-moves-many.md) | A premiere on edges that have just started can move over a twentieth of the viewers | fixed | A few more handovers than intended. Nobody was refused or detached, and no promise broke |
| [here-buttons-give-zero-on-hls](here-buttons-give-zero-on-hls.md) | With the preview on HLS, the editor's "here" buttons give 0:00 | fixed | none |
| [here-buttons-miss-seek-in-sound](here-buttons-miss-seek-in-sound.md) | The editor's "here" buttons missed a seek in a lecture with no picture | fixed | none |
| [here-buttons-miss-seek-in-sound-quality](here-buttons-miss-seek-in-sound-quality.md) | With the quality "Sound only", "Start here" took 0:00 after a seek | fixed | none |
| [hidden-frame-reads-offer](hidden-frame-reads-offer.md) | In a frame, an offer that was scrolled away at once counted as read | fixed | none |
| [hidden-lecture-restarts-course-list](hidden-lecture-restarts-course-list.md) | The page after a hidden lecture began the list again | fixed | `before` may now get 409, and a program must then ask for the first page again |
| [hidden-lecture-says-no-access](hidden-lecture-says-no-access.md) | A hidden lecture told its own students that they had no access | fixed | none |
| [hidden-tab-stays-stalled](hidden-tab-stays-stalled.md) | A hidden tab stayed silent long after an outage | fixed | none |
| [high-control-in-sub](high-control-in-sub.md) | U+0085 was accepted in a name | fixed | A student or course whose id has a character from U+0080 to U+009F is now refused. |
| [high-epoch-locks-student](high-epoch-locks-student.md) | One save with a huge epoch ended a student's saving for good | fixed | none |
| [high-erasure-deletes-later-save](high-erasure-deletes-later-save.md) | `restore` deleted a place that was saved after an erasure and its loss | fixed | an erasure's copy uses its sequence for a time. A copy that `restore` rebuilds from the erasure may tell only the day. If it is needed in turn, an old disk's places of that day stay, and the student is named |
| [hls-ignores-early-current-time](hls-ignores-early-current-time.md) | HLS ignored a `currentTime` that was set before `ready` | fixed | none |
| [hls-never-renews-token](hls-never-renews-token.md) | HLS did not call `refreshToken` in the token's last minute | fixed | none |
| [hls-new-link-drops-captions](hls-new-link-drops-captions.md) | A new HLS link turned the captions off and reset the speed | fixed | none |
| [hls-return-in-full-screen](hls-return-in-full-screen.md) | Leaving HLS in full screen left a lecture that took no click or key | fixed | none |
| [hls-return-repeats-ready](hls-return-repeats-ready.md) | Leaving HLS raised `ready` again | fixed | none |
| [hls-shows-no-captions](hls-shows-no-captions.md) | The fallback to HLS dropped the captions that were on | fixed | none |
| [hls-starts-at-zero-after-store-pause](hls-starts-at-zero-after-store-pause.md) | HLS took an unanswered look-up for "no place" | fixed | while the store has no quorum, HLS waits unless the student chooses the beginning |
| [hls-stays-beside-drained-edge](hls-stays-beside-drained-edge.md) | A player stays on HLS, and saves no place, while its page's edge refuses beside an idle one | fixed | a look may open up to ten connections in turn, while edges refuse |
| [hls-stays-dead-after-reopening](hls-stays-dead-after-reopening.md) | On HLS, a lecture that had been closed never played again | fixed | a page that is left on a closed lecture asks an edge every few seconds |
| [hung-description-stops-scans](hung-description-stops-scans.md) | One hung description kept a node from seeing any change | fixed | a thread for each hung description |
| [hung-descriptions-hide-sound-ones](hung-descriptions-hide-sound-ones.md) | 64 descriptions that hung cost every lecture after them | fixed | a scan takes 2 to 4 s more for each 64 that hang |
| [hung-disk-blocks-catching-up](hung-disk-blocks-catching-up.md) | One hung disk kept four sound replicas without a quorum | fixed | a replica whose disk takes over 4 s for one page refuses to be copied meanwhile |
| [hung-disk-counts-as-serving](hung-disk-counts-as-serving.md) | A replica whose disk hung said that it served | fixed | none |
| [idle-closed-at-20s](idle-closed-at-20s.md) | A connection that was never admitted was closed after 20 s, not 60 s | fixed | none |
| [idle-connections-lock-teachers-out](idle-connections-lock-teachers-out.md) | 500 connections with no token locked every teacher out of a studio | fixed | none |
| [idle-relay-delays-failover](idle-relay-delays-failover.md) | A stream server that could not relay delayed the move from one that crashed | fixed | none |
| [idle-server-link-refuses](idle-server-link-refuses.md) | A few plays or seeks at once were refused on a nearly idle link | fixed | On a link with room to spare, lead-ins may hold others' frames up for as much as 265 ms |
| [ingest-drops-braced-caption-text](ingest-drops-braced-caption-text.md) | Ingest deleted braced text from captions | fixed | styling orders that are not on its list show as text |
| [ingest-drops-caption-lines](ingest-drops-caption-lines.md) | Ingest dropped lines of a SubRip file | fixed | none |
| [ingest-vanishes-without-claims](ingest-vanishes-without-claims.md) | In a bucket that lacked a claim, ingest confirmed a lecture and stored none | fixed | a new id costs two more listings |
| [interrupted-remove-keeps-original](interrupted-remove-keeps-original.md) | An interrupted `lectures remove` kept the original for good | fixed | new objects under `deletions/` |
| [invisible-frame-reads-offer](invisible-frame-reads-offer.md) | An offer counted as read in a frame with `visibility: hidden` | fixed | a page that freezes for 0.5 s starts the reading again |
| [ipv6-listen-loses-link-rate](ipv6-listen-loses-link-rate.md) | Listening on IPv6 lost the link rate, multicast and local metrics | fixed | none |
| [joined-ogg-video-keeps-first](joined-ogg-video-keeps-first.md) | Of joined takes of Ogg video, only the first is kept | fixed | none |
| [joined-takes-lose-second](joined-takes-lose-second.md) | Joined captures with no sound lost their second take | fixed | none |
| [just-opened-lecture-stays-refused](just-opened-lecture-stays-refused.md) | A page that meets an edge just before it sees an opening stays refused | fixed | a page that is rightly refused asks twice more, and shows the refusal at once as before |
| [K1](K1.md) | A ticket of a lost store outranked the new store's places | fixed | protocol between nodes: a save is sent with the origin 3, which earlier replicas refuse, so replicas must be upgraded before edges. One more round to the store for the first save over another viewing's place. Not timed |
| [K10-director](K10-director.md) | An edge that restarted with no director served nobody | fixed | format: edges and stream servers keep a file `last-heard` in a `data` folder |
| [k10-no-start-without-bucket](k10-no-start-without-bucket.md) | K10: a stream server that restarted without its bucket played nothing | fixed | a small file for each lecture, on each stream server |
| [k11-four-hung-files](k11-four-hung-files.md) | K11: four hung lectures stopped every other lecture | fixed | three threads for each hung lecture, which stay until the server stops |
| [K13](K13.md) | K13: the audit's `burst` refused plays while over 6% of the slots were free | fixed | In a rush an edge may ask each of its servers before it refuses, within the same deadline |
| [K13-frozen-after-overload-goes-on-unsaved](K13-frozen-after-overload-goes-on-unsaved.md) | Victims of an edge that had been overloaded went on unsaved | fixed | with no quorum, a recovery from an overloaded edge waits up to 0.9 s for a verdict |
| [k14-buffered-speed-change](k14-buffered-speed-change.md) | K14: screens stall when buffers hide demand that has no slot | fixed | A resume, seek or change of speed that plays from the buffer and needs a further stream waits for the edge's answer: a round trip or a handshake, and 420 ms at most. Near the limit, each opens a stream for a moment. While no stream server is in reach, such an action is refused. The protocol has a new field, `book` |
| [K14-sent-back-with-healthy-store](K14-sent-back-with-healthy-store.md) | After a lone edge's outage, a distant store was called `no_quorum` | fixed | if the store really lacks its quorum then, going back takes up to 1 s longer |
| [K15](K15.md) | K15: an edge's death on a stated link harmed the survivors' viewers | fixed | An edge's link admits 1 kB/s less for each viewer: 24% fewer viewers of 128-byte frames, and 0.5% fewer of real video |
| [K15-own-outage-revives-old-place](K15-own-outage-revives-old-place.md) | A late save brought back a place that had been replaced | fixed | one more round trip for a viewing that plays on after its place was replaced. If its page closes just then, that unacknowledged save is dropped |
| [K16-sitting-in-outage-goes-second](K16-sitting-in-outage-goes-second.md) | A sitting within an outage stayed behind an older place | fixed | one more round trip for such a pause |
| [K17-position-past-the-end-is-kept](K17-position-past-the-end-is-kept.md) | The protocol's text said that a position past the end is saved as the length | fixed | none |
| [K18](K18.md) | K18: a node shed a second time on 0.3 s of measurement | fixed | none |
| [K18-retry-of-made-edit-conflicts](K18-retry-of-made-edit-conflicts.md) | The retry of an edit that was made reported a conflict | fixed | none |
| [K19-held-up-deletion-discards-retried-upload](K19-held-up-deletion-discards-retried-upload.md) | A held-up deletion discarded an upload that had been finished since | fixed | a `DELETE` of an upload that is whole and not yet converted needs `?revision=` |
| [K2](K2.md) | A restore kept the older place of a store that had gone back, and ranked two stores' backups by chance | fixed | epochs have 16 digits in messages. One save in 120 takes two more rounds, to renew its ticket. A backup has one more entry, which earlier releases pass over |
| [K2-grown-shard-serves-as-three](K2-grown-shard-serves-as-three.md) | A grown shard served as its old three | fixed | availability: a shard of three whose config already names five needs one of the other two to answer, if a disk is lost while all restart. `grow` cannot end while a member is away |
| [K21](K21.md) | Recovery took just over 3 s when faults coincide | fixed | see [seed 807981](seed-807981.md) |
| [K22-malformed-times-show-as-words](K22-malformed-times-show-as-words.md) | A cue's malformed times were shown as words | fixed | a cue's second line that begins like `10:30 --> 11:00` is refused |
| [K23-edge-without-director-serves-closed-lecture](K23-edge-without-director-serves-closed-lecture.md) | An edge that missed a closing, and found no director, served the lecture | fixed | with no director, an edge that starts serves no stored lecture until it reaches the admin port of another edge or a stream server |
| [K24-restored-library-reopens-lecture](K24-restored-library-reopens-lecture.md) | `lectures restored` reopened closed lectures in silence | fixed | a lecture that was closed since the backup must be released again, also if it was then deleted. Speed: 11 bytes for each lecture that was ever closed go into every node's greeting and memory, and into each writer's question. The command reads every description |
| [K27](K27.md) | Whoever reached etcd could drain a node or name a director | fixed | values in etcd gain a seal, and unsealed ones from an earlier release are ignored |
| [K28](K28.md) | One flood of connections kept every newcomer waiting | fixed | Availability: beyond 20,000 connections that are neither viewers nor nodes, the oldest of the busiest address is closed. That may be a browser's idle connection. |
| [K3](K3.md) | Places saved before a restore went to another issuer's students | fixed | a restore that renames students leaves out the backup's erasures, and says so |
| [K3-restore-pushes-out-live-place](K3-restore-pushes-out-live-place.md) | A restore deleted a place that both the store and its backup held | fixed | none |
| [K30-two-readings-show-one-student](K30-two-readings-show-one-student.md) | Two readings of the figures showed one student's viewing | fixed | after a span has been read, up to four later students of it are held back, perhaps for good. A reading may write to the library |
| [K32-conversion-fills-disk](K32-conversion-fills-disk.md) | A conversion could fill the disk under an upload, and had no bound in all | fixed | a studio lists the machine's processes each second while it converts |
| [K45-edge-without-director-refuses-all](K45-edge-without-director-refuses-all.md) | An edge with no director and no kept map refuses everyone | fixed | such an edge does not know that it, or a stream server, was drained |
| [K47-both-openings-of-a-link-lose](K47-both-openings-of-a-link-lose.md) | Two openings of one link both lost | fixed | opening a link takes two writes of the store, where it took one |
| [K5](K5.md) | "Continue" returned a save that was answered with `ticket` | fixed | see [K1](K1.md) |
| [K5-zeroed-sound-passes-in-silence](K5-zeroed-sound-passes-in-silence.md) | A WAV file with a hole of zeros was ingested with no warning | fixed | a passage that was muted to exact zeros draws the warning too, as do a noise gate's pauses |
| [K51-reset-zone-stays-unsaved](K51-reset-zone-stays-unsaved.md) | A cut that resets connections leaves the director's zone unsaved | fixed | while half of the zones have no edge that is heard, a killed node leaves the map after up to 1.8 s, and not 0.5 |
| [K52-frozen-ingest-holds-up-writers](K52-frozen-ingest-holds-up-writers.md) | A writer that froze while clearing drafts held up the others | fixed | one more lock file in the folder. A confined conversion, which makes a draft too, may now set and test such locks |
| [k6-same-samples](k6-same-samples.md) | K6: a list took an edited recording for its original | fixed | speed: each run of a list reads every file whole. Format: digests are longer. A lecture of an older release, from a file of over 2 MiB, is no longer shared by a list, and its row fails if the file has a later time |
| [K6-styled-captions-lose-latex](K6-styled-captions-lose-latex.md) | Captions with a styling order lost LaTeX that begins with r | fixed | a style's name in small letters, such as `{\rsign}`, stays as text unless its own line has another order |
| [K62-continue-refused-in-short-pause](K62-continue-refused-in-short-pause.md) | "Continue" was refused when the replicas paused for 330 ms | fixed | in a real outage, more reads, and the refusal comes after up to 470 ms |
| [K64-paused-viewer-leaves-stalled-edge](K64-paused-viewer-leaves-stalled-edge.md) | A paused viewer left an edge that stalled for 0.6 s | fixed | none |
| [K7-copy-leaves-finished-upload](K7-copy-leaves-finished-upload.md) | A move to a bucket left a finished upload behind | fixed | none |
| [k7-second-take-lost](k7-second-take-lost.md) | K7: a second take was lost | fixed | such an MPEG-TS file is copied among the drafts before it is converted |
| [K8](K8.md) | An edge that started while one shard was down served no shard | fixed | see [lost-shard-flips-issuer](lost-shard-flips-issuer.md) |
| [K9-pause-overwritten-by-rewind](K9-pause-overwritten-by-rewind.md) | A paused viewer was sent back, and the pause was saved over | fixed | none |
| [kept-connection-ignores-new-pass](kept-connection-ignores-new-pass.md) | A victim was refused on a connection that had shown an older pass | fixed | one more signature is checked for each request |
| [kept-link-beats-newer-link](kept-link-beats-newer-link.md) | A kept link overrode a newer link to the same lecture | fixed | none |
| [kept-recording-stays-lost](kept-recording-stays-lost.md) | A stream server missed that one kept recording was gone | fixed | a stream server with a bucket lists one local folder every 2 s |
| [key-file-cut-at-line-end-locks-out](key-file-cut-at-line-end-locks-out.md) | A key file that was cut at a line's end locked every student out | fixed | none |
| [key-frames-overfill-link](key-frames-overfill-link.md) | A merged class on a slide loses the rate at every key frame | fixed | Where the link's rate is known, a herd for one frame is admitted in turns, and classes with large key frames stay small, which takes more streams. A lecture of an earlier release pays more of both until `convoy lectures measure` has run |
| [keyless-edge-is-ready](keyless-edge-is-ready.md) | An edge with no platform keys called good tokens bad | fixed | Protocol: status 503, the reason `no_keys`, and a WebSocket that closes with 1013 and no `error`. |
| [keys-behind-103](keys-behind-103.md) | An interim answer was taken for the platform's keys | fixed | One thread for each fetch. A key set may have 1 MiB. |
| [killed-backup-blocks-next](killed-backup-blocks-next.md) | In a container, one killed backup made every later one fail | fixed | none |
| [killed-backup-stays-for-good](killed-backup-stays-for-good.md) | What a killed backup had written stayed for good | fixed | none |
| [killed-edit-then-busy-store](killed-edit-then-busy-store.md) | After an interrupted edit, a busy store stopped that lecture | fixed | if a writer dies between its write and its count, and the store then fails, nodes go by the old description until it is back |
| [killed-ffprobe-condemns-upload](killed-ffprobe-condemns-upload.md) | A killed ffprobe condemned a good upload | fixed | none |
| [killed-sweep-leaves-video-in-bucket](killed-sweep-leaves-video-in-bucket.md) | A sweep that broke off left the video in the bucket | fixed | none |
| [known-K4](known-K4.md) | `replace` trusted an old disk, and a salvage dropped the rest of a slot | fixed | availability: reviving a stopped shard with `replace` needs `--accept-loss` |
| [lagging-read-denies-new-upload](lagging-read-denies-new-upload.md) | The studio denied an upload that it had just created | fixed | one more read for each new upload |
| [lagging-read-drops-notes](lagging-read-drops-notes.md) | A read that lagged made the studio delete notes unread | fixed | one more request for each object that a bucket lacks; a new field in `figures/ID` |
| [lagging-read-hides-edit](lagging-read-hides-edit.md) | One lagging read hid an edit from a node for an hour | fixed | each node reads a changed description five more times |
| [lagging-read-keeps-lecture-open](lagging-read-keeps-lecture-open.md) | A lecture stays open while a store's reads lag behind the edit that closed it | fixed | while reads lag behind such an edit, the lecture is refused to everybody |
| [lagging-read-leaves-original](lagging-read-leaves-original.md) | `lectures remove` left the original if its first read lagged | fixed | none |
| [lagging-reread-undoes-change](lagging-reread-undoes-change.md) | A re-read that lagged took a node back to an older description | fixed | a description that is restored or deleted by hand counts half a minute later; a removal costs each node one more request |
| [large-captions-choke-link](large-captions-choke-link.md) | Captions that took over 5 s to download never showed | fixed | none |
| [last-chunk-in-pieces](last-chunk-in-pieces.md) | A last chunk that came in pieces ended any node | fixed | none |
| [last-edge-refuses-every-start](last-edge-refuses-every-start.md) | The last edge left refused every start once | fixed | on a single edge that is really cut off, with a stream server, a start at a chosen frame plays unsaved until it is handed over |
| [last-save-with-retired-key](last-save-with-retired-key.md) | A last save kept trying a token whose key was retired | fixed | none |
| [last-stopped-edge-knows-no-peer](last-stopped-edge-knows-no-peer.md) | The last edge to stop remembered no other | fixed | an edge that starts with no director may name edges that left in the 10 minutes before it stopped |
| [late-closing-refuses-lecture](late-closing-refuses-lecture.md) | A closing edit that is logged late closes the lecture to everyone for half a minute | fixed | none |
| [late-cue-stretches-download](late-cue-stretches-download.md) | A cue after the lecture's end made the download as long as itself | fixed | none |
| [late-first-frame-says-no-slot](late-first-frame-says-no-slot.md) | A first frame that misses the player's deadline is called a lack of slots | fixed | none |
| [late-start-ignored](late-start-ignored.md) | A `start` that was set after the load did nothing | fixed | none |
| [late-write-reported-as-failure](late-write-reported-as-failure.md) | A write with an unknown outcome was reported as a plain failure | fixed | more failures say that the outcome is unknown |
| [later-backup-holds-erased-student](later-backup-holds-erased-student.md) | A backup made after `erase` held the student | fixed | a backup or a move holds one slot in memory |
| [later-backup-keeps-earlier-day](later-backup-keeps-earlier-day.md) | Restoring two backups in order kept the earlier day, and retention dropped the place early | fixed | none known |
| [latex-names-dropped](latex-names-dropped.md) | Captions lost LaTeX commands that begin with r | fixed | in a file with no other styling, `{\rsign}` now stays as text |
| [launch-needs-no-login](launch-needs-no-login.md) | Any site could post a launch's secret, at any age | fixed | none |
| [lead-ins-overfill-link](lead-ins-overfill-link.md) | A few students' seeks broke the rate of those who only watched | fixed | On a link that is nearly full, or in a herd on a narrow one, starts and seeks between key frames are refused |
| [lead-ins-overfill-server-link](lead-ins-overfill-server-link.md) | A few students' seeks overfilled a stream server's link | fixed | On a server's link that is nearly full, or in a herd on a narrow one, starts and seeks are refused |
| [leaving-while-playing-goes-second](leaving-while-playing-goes-second.md) | In an outage of the store, a sitting that ended without a pause stayed behind an older place | fixed | none |
| [ledger-put-back-by-root](ledger-put-back-by-root.md) | A ledger that root put back was shut to the nightly backup | fixed | none |
| [left-token-reaches-next-site](left-token-reaches-next-site.md) | The next site in a tab could read a teacher's token | fixed | none |
| [library-objects-are-world-readable](library-objects-are-world-readable.md) | Other users could read originals and summaries | fixed | a user who is neither the folder's owner nor in its group can no longer back up or copy these |
| [link-goes-to-first-player](link-goes-to-first-player.md) | A link from a page's second player moved the first | fixed | none |
| [link-lost-in-used-tab](link-lost-in-used-tab.md) | A copied link was lost in a tab with an old sign-in | fixed | one more request when the catalogue opens at a lecture |
| [link-time-overwrites-place](link-time-overwrites-place.md) | A link's time was saved over the place before it was offered | fixed | none |
| [linked-moment-lost-after-trim](linked-moment-lost-after-trim.md) | A link's moment was lost if the lecture was trimmed under the page | fixed | none |
| [list-drops-rows-above-header](list-drops-rows-above-header.md) | Rows above a list's header were dropped without a word | fixed | none |
| [list-duplicates-concurrent-ingest](list-duplicates-concurrent-ingest.md) | A running list added a recording that was ingested meanwhile | fixed | a look at the library before and after each row's conversion |
| [list-ignores-new-captions](list-ignores-new-captions.md) | A list said nothing of captions that differed | fixed | each present row's captions are read and compared |
| [list-shares-replaced-lecture](list-shares-replaced-lecture.md) | A list opened another course's lecture after `replace` | fixed | a row whose recording was replaced in another course fails, with advice |
| [list-twin-lecture](list-twin-lecture.md) | A list opened a postponed or removed lecture through its twin | fixed | a row fails where two lectures hold or held its recording |
| [load-enters-teachers-figures](load-enters-teachers-figures.md) | `convoy load` entered teachers' figures | fixed | a new optional claim in tokens |
| [load-excuses-unsaved](load-excuses-unsaved.md) | `convoy load` passed a run in which saves went unanswered | fixed | none. Saved measurements gain a field, and older ones still open |
| [load-fails-trimmed-lecture](load-fails-trimmed-lecture.md) | `convoy load` reported broken promises for a trimmed lecture | fixed | none |
| [lone-student-refused-on-idle-edge](lone-student-refused-on-idle-edge.md) | The only student on a slow edge is refused at two seeks a second | fixed | One student who floods seeks can keep about two fifths of an idle link busy |
| [long-course-number-locks-teacher-out](long-course-number-locks-teacher-out.md) | The teacher's page rounded a long course number | fixed | none |
| [long-lecture-cannot-export](long-lecture-cannot-export.md) | A lecture of over four hours could not be exported | fixed | none |
| [long-trailer-kills-node](long-trailer-kills-node.md) | One HTTP request with a long trailer ended any node | fixed | none |
| [longer-route-closes-edge](longer-route-closes-edge.md) | 20 ms more round trip closed an edge, and made it drop viewers | fixed | A link that a rush really fills is found about a second later: see [the figures](longer-route-closes-edge.md#what-it-cost) |
| [longer-route-closes-servers](longer-route-closes-servers.md) | A longer route to one edge made the whole cluster refuse everyone | fixed | A link that a rush really fills is found about a second later: see [the figures](longer-route-closes-edge.md#what-it-cost) |
| [look-at-end-marks-watched](look-at-end-marks-watched.md) | A look at the last minute marked a lecture "Watched" | fixed | [look-up-removes-watched](look-up-removes-watched.md) is open again |
| [lost-answer-blocks-form](lost-answer-blocks-form.md) | After a lost answer, a form's later saves were refused | fixed | none |
| [lost-answer-makes-twin-lecture](lost-answer-makes-twin-lecture.md) | A lost answer left a second upload of one file | fixed | an upload's record and tus metadata gain `key` |
| [lost-edit-closes-lecture](lost-edit-closes-lecture.md) | An edit that lost a race closed the lecture for half a minute | fixed | none |
| [lost-generation-hides-open-lecture](lost-generation-hides-open-lecture.md) | After a lost generation, `lectures restored` hid a lecture that nobody had closed since | fixed | an edited backup is not noticed if the closing is of an earlier generation, and the lecture has had 15 edits or more |
| [lost-shard-flips-issuer](lost-shard-flips-issuer.md) | One shard's loss gave students another platform's places | fixed | every edge writes one unchanged record to each shard every 5 s. A store that has no first issuer needs all its shards, once. One more key in each shard |
| [lost-shard-passes-outdated-ledger](lost-shard-passes-outdated-ledger.md) | After a lost shard, an outdated ledger passed | fixed | with such a ledger, `restore` reads the store once more |
| [lost-shard-undoes-erasure](lost-shard-undoes-erasure.md) | A restore undid an erasure whose shard had lost all three disks | fixed | `restore` first reads the whole store. Each shard holds every erasure, and each `erase` deletes every shard's `damaged/` folders |
| [lost-slides-told-as-a-second](lost-slides-told-as-a-second.md) | Thirty seconds of lost slides were told as one | fixed | none |
| [lost-sound-script-never-retried](lost-sound-script-never-retried.md) | One lost request left a lecture silent | fixed | none |
| [lost-track-blocks-other-captions](lost-track-blocks-other-captions.md) | A lost caption file kept all other captions out | fixed | a track that cannot be read does not count towards the limit |
| [made-up-epoch-taken-for-a-time](made-up-epoch-taken-for-a-time.md) | An epoch that a restore had made up was taken for a time | fixed | none |
| [manage-drops-launchs-language](manage-drops-launchs-language.md) | Manage lectures lost the launch's language | fixed | none |
| [manage-opens-other-course](manage-opens-other-course.md) | After Back, Manage lectures opened another course | fixed | none |
| [many-frames-block-play](many-frames-block-play.md) | Twenty frames on a course page used up the student's connections | fixed | A paused frame that is scrolled away leaves its stream, and dials again to play. |
| [many-players-block-play](many-players-block-play.md) | On a page with many players, some could not start | fixed | on a page with several players, a start may need a handshake, and only two paused ones fill their buffers |
| [measure-stops-at-damage](measure-stops-at-damage.md) | One object that the store could not give ended `lectures measure` | fixed | none |
| [media-keys-go-to-closed-session](media-keys-go-to-closed-session.md) | The system's media keys went to a session that had closed | fixed | none |
| [media-option-hides-broken-config](media-option-hides-broken-config.md) | With `--media` and faulty settings, a removal told no edge | fixed | none |
| [mended-copy-outdates-latest-ledger](mended-copy-outdates-latest-ledger.md) | After one backup with an older copy of the ledger, the latest was refused as outdated | fixed | none |
| [mended-erasure-supersedes-lone-device](mended-erasure-supersedes-lone-device.md) | After a restore, a once-erased student's only device was superseded | fixed | none |
| [mended-slow-clock-erases-fresh-saves](mended-slow-clock-erases-fresh-saves.md) | Mending one replica's slow clock erased fresh saves on all five | fixed | a place that has just expired may be offered once more, while a replica has yet to hear of that |
| [missing-mark-empties-bucket](missing-mark-empties-bucket.md) | A bucket without `changed` read as empty | fixed | none |
| [mixed-lectures-void-reserve](mixed-lectures-void-reserve.md) | Equal edges with light and heavy lectures kept almost no reserve | fixed | a new field in an edge's report |
| [modest-copy-voids-reserve](modest-copy-voids-reserve.md) | A modest file copy took a half-full node's reserve, also after it had ended | fixed | none |
| [more-unlike-a-video](more-unlike-a-video.md) | Three more ways in which the element differed from a `<video>` | fixed | A page that wants the lecture loaded anew must set `lecture`. Moving the element no longer does it. |
| [move-to-bucket-strands-viewings](move-to-bucket-strands-viewings.md) | A move to a bucket left summaries that `erase` never reached | fixed | none |
| [moved-lecture-forgets-teachers-release](moved-lecture-forgets-teachers-release.md) | A change of course forgot the teacher's release | fixed | none |
| [multicast-keeps-victims-slots](multicast-keeps-victims-slots.md) | With multicast, an edge that was cut off from its viewers kept their slots | fixed | Each multicast listener gets about three beats a second by TCP |
| [multicast-overbooks-link](multicast-overbooks-link.md) | With multicast, an edge admitted more viewers than could fall back to copies | fixed | Multicast saves bytes, but no longer lets an edge admit more viewers |
| [named-characters-left-raw](named-characters-left-raw.md) | Some named characters came out as their names | fixed | the program links Gumbo in place of libxml2. A list warns of captions that an earlier release stored with a name that is now read otherwise, until they are set again |
| [never-reconnects-behind-proxy](never-reconnects-behind-proxy.md) | After an outage the player stayed cut off, or failed over slowly | fixed | after six failed handshakes in a row, the next connection takes an HTTP exchange and a round trip longer |
| [new-captions-give-500](new-captions-give-500.md) | Just after a correction, captions got 500 | fixed | a failed read of a lecture's file is followed by one of its description |
| [new-director-misjudges-lost-zone](new-director-misjudges-lost-zone.md) | A director elected after a zone's loss leaves a third of the room unused | fixed | the record in etcd is rewritten when a room has changed by 5%, at most every 30 s |
| [new-key-same-kid-refused](new-key-same-kid-refused.md) | A new platform key under the old id was not fetched | fixed | Bad signatures, like unknown keys, can make an edge fetch the keys every 2 s, and such a launch waits that long for its refusal. |
| [new-secret-passes-outdated-ledger](new-secret-passes-outdated-ledger.md) | With a new cluster secret, an outdated ledger brought an erased student back | fixed | after a change of secret, `restore` needs `--without-ledger`, unless the backup's store has been backed up since |
| [new-token-ignored-after-refusal](new-token-ignored-after-refusal.md) | A new token was not used after a refused load | fixed | none |
| [new-token-overwrites-other-student](new-token-overwrites-other-student.md) | After a change of token, one student's place was saved over another's | fixed | see [K1](K1.md) |
| [new-token-overwrites-other-student-page](new-token-overwrites-other-student-page.md) | A viewing went on under the next student's token | fixed | a new token with another `iss` or `sub` stops the lecture and loads it again, paused |
| [next-lectures-token-drops-save](next-lectures-token-drops-save.md) | The next lecture's token lost the last save | fixed | none |
| [next-student-gets-place-from-hls](next-student-gets-place-from-hls.md) | The next student got the place at which the last had left HLS | fixed | none |
| [next-student-gets-unsaved-place](next-student-gets-unsaved-place.md) | The next student on a page continued from the last one's place | fixed | none |
| [nginx-gives-up-with-good-edges](nginx-gives-up-with-good-edges.md) | nginx answered 502 while three edges were ready | fixed | a request that every edge fails is tried on all of them |
| [nginx-keeps-failing-studio](nginx-keeps-failing-studio.md) | nginx kept using a studio that had lost its library | fixed | the proxy's settings must be written again |
| [nginx-redirects-to-inner-port](nginx-redirects-to-inner-port.md) | nginx redirected the public address to its inner port | fixed | none |
| [nginx-replay-revives-cancelled-upload](nginx-replay-revives-cancelled-upload.md) | nginx repeats an abandoned creation, and so brings a cancelled upload back as an empty one | fixed | none |
| [nginx-waits-for-frozen-studio](nginx-waits-for-frozen-studio.md) | Without TLS, nginx held teachers' requests at a frozen studio | fixed | the proxy's settings must be written again. A change to a lecture that takes over two minutes gets 504, as behind HAProxy |
| [nightly-backup-lacks-ledger](nightly-backup-lacks-ledger.md) | The packaged timer could neither begin nor read the ledger | fixed | `backup` exits with 3 if it cannot use its ledger. An upgrade of the package moves the ledger |
| [no-descriptors-empties-room](no-descriptors-empties-room.md) | A reading that failed emptied an edge's room | fixed | none |
| [no-descriptors-kills-stream-server](no-descriptors-kills-stream-server.md) | Silent connections took a node's last files | fixed | Availability: a 32nd of the limit on open files, up to 4,096, is not given to accepted connections. |
| [no-issuer-backup-goes-to-other-platform](no-issuer-backup-goes-to-other-platform.md) | An old backup of a platform with no issuer went to another platform's students | fixed | where there is an issuer, restoring such a backup, or one of 0.3.0, needs `--issuer` |
| [no-play-event-after-lecture-change](no-play-event-after-lecture-change.md) | The next lecture had no `play` event | fixed | none |
| [no-speaker-pauses-at-any-setting](no-speaker-pauses-at-any-setting.md) | With no sound device, any setting paused the lecture | fixed | None. |
| [not-like-a-video](not-like-a-video.md) | Six more ways in which the element was unlike a video | fixed | `paused` is false from `play()` on, also while the lecture loads. A refused `play()` is not taken up by a later token or lecture. |
| [ntsc-dv-refused](ntsc-dv-refused.md) | Every NTSC DV recording was refused | fixed | none |
| [odd-request-drops-all-studios](odd-request-drops-all-studios.md) | Behind nginx, oversized requests shut every teacher out | fixed | none |
| [offer-off-screen-consents](offer-off-screen-consents.md) | An offer that was scrolled out of the window counted as read | fixed | none |
| [offer-shows-erased-place](offer-shows-erased-place.md) | An edge offered a place after it was erased | fixed | one more round to the store, for the first save over another viewing's place |
| [offer-under-platforms-bar](offer-under-platforms-bar.md) | An offer that the outer page covered counted as read | fixed | In a frame in Firefox or Safari, or one that the outer page fades or distorts, Play alone never passes over another place. The student presses one of the offer's buttons. |
| [offers-move-play](offers-move-play.md) | Offers moved Play from under the pointer | fixed | none |
| [offline-player-undoes-erasure](offline-player-undoes-erasure.md) | A device that began to play offline before an erasure saved again after it | fixed | if the erasure is dated by a clock that is ahead, a press whose answer is held up across that date must be made again |
| [offline-upload-made-twice](offline-upload-made-twice.md) | A file that was chosen offline became two lectures | fixed | none |
| [old-command-erasure-stops-no-device](old-command-erasure-stops-no-device.md) | After a shard went back, an erasure by 3915fcf's command does not stop a device from saving | fixed | none |
| [old-commands-later-backup-loses](old-commands-later-backup-loses.md) | A later backup by 3915fcf's command lost to an earlier one | fixed | an old disk again outranks every restored save of an earlier release |
| [old-disk-revives-expired-place](old-disk-revives-expired-place.md) | After a power cut, an old disk put an expired position over the acknowledged one | fixed | with a retention period, catching up after all three restart begins only when all three answer. They could not serve before that anyway |
| [old-disk-undoes-mended-erasure](old-disk-undoes-mended-erasure.md) | One old disk brings back a student whom 3915fcf erased | fixed | none |
| [old-download-link-fails-in-firefox](old-download-link-fails-in-firefox.md) | Firefox could not resume a download with a link of 0.5.0 | fixed | none |
| [old-edge-save-loses-to-restore](old-edge-save-loses-to-restore.md) | A restore overwrote a later save that an edge of 3915fcf made | fixed | an old edge takes two more rounds for a viewing's first save under a new edge's ticket |
| [old-issuers-visit-allows-take-over](old-issuers-visit-allows-take-over.md) | A visit under an old issuer allowed a take-over | fixed | visits from before the upgrade name no issuer, so a teacher opens the old course again |
| [old-machine-silences-successor](old-machine-silences-successor.md) | A replica's old machine booted once, and its successor never counted again | fixed | protocol: an answer to a follower carries the crash vector |
| [old-no-quorum-answer-sends-back](old-no-quorum-answer-sends-back.md) | An old `no_quorum` sent viewers back after the store had returned | fixed | in a real outage a stalled screen waits for one more answer, at most 1 s |
| [old-retention-returns-by-add-shard](old-retention-returns-by-add-shard.md) | Two retired nodes' folders and one old config made a new shard drop positions | fixed | none |
| [old-retention-returns-with-node](old-retention-returns-with-node.md) | One node with an old config and folder made its shard drop positions | fixed | one more field in each reply |
| [old-shard-steals-empty-node](old-shard-steals-empty-node.md) | A leftover shard recruited the new store's empty node | fixed | none |
| [old-studio-lets-editor-overwrite-captions](old-studio-lets-editor-overwrite-captions.md) | With a studio of 0.5.0, the new editor could replace a colleague's captions | fixed | until the studios are upgraded, any edit by a colleague makes a change of captions a conflict, as in 0.5.0 |
| [old-tab-after-expiry](old-tab-after-expiry.md) | After a position expired, an old tab overwrote another device's place | fixed | see [K1](K1.md) |
| [older-read-closes-lecture](older-read-closes-lecture.md) | A read that lags by two edits closes the lecture | fixed | none |
| [one-damaged-object-stops-copy](one-damaged-object-stops-copy.md) | One damaged description in the bucket stopped `lectures copy` | fixed | none |
| [one-denied-description-stops-restored](one-denied-description-stops-restored.md) | One description that a bucket denied stopped `lectures restored` | fixed | none |
| [one-large-frame-closes-idle-edge](one-large-frame-closes-idle-edge.md) | One large frame in a lecture makes an idle edge refuse every start | fixed | Classes at different places in a lecture, which meet outsized key frames at one moment, are not foreseen |
| [one-lecture-stops-all-search](one-lecture-stops-all-search.md) | Indexing one lecture stopped every search on its edge | fixed | the indexer runs at niceness 10, not 19. A large track is read once for each turn |
| [one-odd-key-voids-key-set](one-odd-key-voids-key-set.md) | One odd entry voided the platform's key set | fixed | none |
| [one-slow-viewer-sheds-others](one-slow-viewer-sheds-others.md) | One viewer's slow link made a quiet edge drop the others | fixed | A link that a rush really fills is found about a second later: see [the figures](longer-route-closes-edge.md#what-it-cost) |
| [one-student-blocks-catalogue](one-student-blocks-catalogue.md) | One student's searches stopped the catalogue for all | fixed | A search may have 1,024 bytes. A student with 16 lists, or 96 posters and captions, unanswered gets 429. |
| [one-student-takes-all-places](one-student-takes-all-places.md) | One student used up an edge's `/v1/places` | fixed | a student who asks for over 200 lectures at once, and then over 50 a second, gets 429 |
| [one-students-seeks-refuse-others](one-students-seeks-refuse-others.md) | One student who floods seeks has everybody else's starts and seeks refused | fixed | A student who keeps seeking faster than a sixteenth of the edge's link can carry is refused some seeks, even on an idle edge. Screens on one account have one share between them |
| [one-unreadable-figure-stops-all-filing](one-unreadable-figure-stops-all-filing.md) | One unreadable file of figures stopped all filing | fixed | none |
| [open-editor-overwrites-colleagues-edit](open-editor-overwrites-colleagues-edit.md) | An open editor overwrote a colleague's chapters and trim | fixed | Release now, Restore, Remove, and deleting or replacing captions, are refused after any change by somebody else that the page has not shown |
| [open-page-keeps-corrected-captions](open-page-keeps-corrected-captions.md) | An open page kept the words of captions that had been corrected | fixed | each return to the tab asks whether the captions have changed |
| [opened-lecture-defeats-restore](opened-lecture-defeats-restore.md) | Opening a lecture made `restore` keep the older place | fixed | none |
| [opened-lecture-keeps-pre-upgrade-place](opened-lecture-keeps-pre-upgrade-place.md) | Opening a lecture made `restore` keep an earlier release's older place | fixed | without retention, `export` shows such a place's day of saving, not of opening |
| [opening-makes-earlier-backup-win](opening-makes-earlier-backup-win.md) | Opening a lecture made the earlier of two backups win | fixed | an old disk again outranks every restored save of an earlier release |
| [orderly-stop-is-trouble](orderly-stop-is-trouble.md) | Orderly stops showed as trouble | fixed | a replica or director takes 1.5 s longer to stop |
| [orderly-stop-spoils-last-map](orderly-stop-spoils-last-map.md) | After an orderly stop of the cluster, the remembered map had no stream server | fixed | a new field in the map. An edge that starts with no director may dial stream servers that are gone |
| [other-edit-drops-unchanged-lecture](other-edit-drops-unchanged-lecture.md) | A change to another lecture made an abandoned write count as a change | fixed | none |
| [other-tab-forgets-speed](other-tab-forgets-speed.md) | A change of volume undid the speed that another tab had remembered | fixed | none |
| [other-traffic-empties-room](other-traffic-empties-room.md) | A file copy on a quiet node's machine took nine tenths of its room, also after it had ended | fixed | [victims may overfill](victims-overfill-shared-link.md) a link that another program uses steadily |
| [outlook-ignores-capacity](outlook-ignores-capacity.md) | The room left after a zone's loss ignored `edge.capacity` | fixed | a zone is `short` once the other edges' ceilings are below the load, although victims may pass a ceiling |
| [overlapping-cues-exhaust-studio](overlapping-cues-exhaust-studio.md) | One caption file exhausted a studio's memory | fixed | captions past the new limits are refused, and a lecture that already stores such ones gets no copies |
| [overlapping-cues-stall-others-copies](overlapping-cues-stall-others-copies.md) | Captions within the limits held up other courses' copies | fixed | a lecture's tracks share one limit on overlaps |
| [overtaken-edit-leaves-files](overtaken-edit-leaves-files.md) | An edit that was overtaken, and then failed, left its files in the bucket | fixed | none |
| [overtaken-seek-loses-stream](overtaken-seek-loses-stream.md) | A refused seek stalled the screen, if the one before it had been admitted | fixed | For 500 ms after a viewer seeks away, a shared stream holds the last 500 ms of its frames |
| [own-link-signs-student-out](own-link-signs-student-out.md) | A student's own link ended her launch | fixed | none |
| [own-outage-still-sends-back](own-outage-still-sends-back.md) | With no quorum, a student's own outage sent them back if it closed their connection | fixed | with no quorum, the victims of a killed edge wait up to 0.6 s longer before they go back |
| [own-release-blocks-hiding](own-release-blocks-hiding.md) | A teacher's own Release kept her from hiding the lecture | fixed | none |
| [own-save-hides-colleagues-captions](own-save-hides-colleagues-captions.md) | After a save of its own, an open editor overwrites a colleague's captions | fixed | one more request for each change of captions |
| [package-fails-on-root-squash](package-fails-on-root-squash.md) | The package's upgrade failed on backups that root may not write | fixed | none |
| [package-takes-over-shared-backups](package-takes-over-shared-backups.md) | Upgrading the package took a shared folder of backups, or failed | fixed | none |
| [package-takes-over-shared-library](package-takes-over-shared-library.md) | Upgrading the package takes a shared library from the studio, or fails | fixed | none |
| [packaged-nodes-disks-are-not-heeded](packaged-nodes-disks-are-not-heeded.md) | Commands did not heed the disks of a stopped cluster with the package's settings | fixed | none |
| [page-never-passes-frozen-studio](page-never-passes-frozen-studio.md) | Behind nginx, the teacher's page never got past a frozen studio | fixed | the proxy's settings must be written again. The page takes twice as long to say that its only studio is frozen |
| [paging-tells-hidden-titles](paging-tells-hidden-titles.md) | Paging told the words of a hidden title | fixed | none |
| [pass-stale-after-rewound](pass-stale-after-rewound.md) | After `rewound`, a viewer's pass did not cover them for up to 25 s | fixed | none |
| [passing-read-errors-stop-shard](passing-read-errors-stop-shard.md) | Three seconds of read errors on three disks stopped the shard until `accept-loss` | fixed | a running replica with a truly bad sector stays out about 15 s longer |
| [past-release-publishes](past-release-publishes.md) | A mistyped year published a hidden lecture | fixed | none |
| [pause-in-frame-listener](pause-in-frame-listener.md) | A pause from a `frame` listener on a busy page left a black picture | fixed | none |
| [paused-on-unready-edge-never-resumes](paused-on-unready-edge-never-resumes.md) | Viewers paused on an unready edge could not resume anywhere | fixed | none |
| [paused-page-overrides-later-progress](paused-page-overrides-later-progress.md) | A paused player hid another device's later progress | fixed | one read of the store when the list is shown beside or after a paused player |
| [paused-return-from-hls-saves-nothing](paused-return-from-hls-saves-nothing.md) | Back from HLS in a pause, the player showed a place that it had not saved | fixed | such a return asks an edge for one picture |
| [paused-victim-loses-place](paused-victim-loses-place.md) | A paused viewer with a full buffer cannot resume in a full cluster after their edge's crash | fixed | a handshake for each such viewer, 3 to 8 s after the failure |
| [phone-frame-hides-choices](phone-frame-hides-choices.md) | In a frame as wide as a phone, a choice was cut off and then covered | fixed | none |
| [pick-dated-in-platforms-future](pick-dated-in-platforms-future.md) | A pick was dated in the platform's future | fixed | none |
| [pick-gives-relative-link](pick-gives-relative-link.md) | A pick gave a link with no host | fixed | none |
| [plain-link-stays-in-history](plain-link-stays-in-history.md) | A plain link's token stays in the browser's history | fixed | A link opens once, and needs a quorum of the store |
| [plain-vp8-refused](plain-vp8-refused.md) | An ordinary VP8 file was refused as several recordings | fixed | none |
| [platform-clock-ahead-accepted](platform-clock-ahead-accepted.md) | A platform's clock that was far ahead went unnoticed | fixed | Availability: launches from a clock that is over ten minutes off, in either direction, are now refused whatever their lifetime. |
| [play-button-never-plays](play-button-never-plays.md) | In a frame, "Play from" never played while "Continue" was below the window | fixed | none |
| [play-it-starts-elsewhere](play-it-starts-elsewhere.md) | After a trim, "Play it" went to another place | fixed | none |
| [play-scrolls-picture-away](play-scrolls-picture-away.md) | Play scrolled to an offer that was already read | fixed | none |
| [play-under-trim-erases-place](play-under-trim-erases-place.md) | Playing a trimmed lecture erased a place beyond its end | fixed | a place that a trim has cut off takes one of the four until it is pushed out |
| [player-gives-up-on-not-found](player-gives-up-on-not-found.md) | The C++ player gave up at the first `not_found` | fixed | A request for a missing lecture asks up to four edges |
| [player-starves-edge-of-time](player-starves-edge-of-time.md) | After a slow page load the player gave the edge 70 ms, and an empty cluster refused it | fixed | A distant student's first play on a new connection may be refused later than 500 ms, if the edge needs all of its 300 ms to find that it has no room. |
| [posters-choke-slow-link](posters-choke-slow-link.md) | The catalogue's posters took a slow link from the lecture, and stayed blank | fixed | a long list fills with posters more slowly |
| [power-cut-empties-saved-original](power-cut-empties-saved-original.md) | A power cut emptied the file that `lectures original` had written | fixed | none |
| [pre-upgrade-save-beats-backup](pre-upgrade-save-beats-backup.md) | A restore keeps an earlier release's save of the backup's own day | fixed | the backup's place is left out, and `restore` says so. It is still in the file |
| [presses-pass-through-cover](presses-pass-through-cover.md) | Keys and clicks that passed through a cover answered the offer beneath it | fixed | none |
| [preview-is-stale](preview-is-stale.md) | The editor's preview lacked what was just saved | fixed | none |
| [proxy-ignores-authority](proxy-ignores-authority.md) | `convoy proxy --authority` could be ignored without a word | fixed | a script that gives an option that did nothing must drop it |
| [put-back-lecture-loses-figures](put-back-lecture-loses-figures.md) | A lecture that was put back lost its figures every hour | fixed | a deleted lecture's figures stay for a week |
| [quality-choice-lost-on-slow-resume](quality-choice-lost-on-slow-resume.md) | A quality that was chosen in a pause was lost if the resume was slow | fixed | such a resume waits for its answer, like a seek |
| [queued-edit-hits-another-lecture](queued-edit-hits-another-lecture.md) | The teacher's page removed the wrong lecture | fixed | none |
| [quiet-slides-overbook-link](quiet-slides-overbook-link.md) | While a lecture showed a still slide, an edge overbooked its stated link | fixed | A link admits by each lecture's busiest 10 s, so fewer viewers of mostly still lectures |
| [read-during-clock-jump-loses-place](read-during-clock-jump-loses-place.md) | A place that was read during a clock jump stayed hidden | fixed | none |
| [readdressed-server-counts-twice](readdressed-server-counts-twice.md) | A stream server that restarts with another `advertise` counts twice | fixed | none |
| [ready-on-empty-folder](ready-on-empty-folder.md) | An edge with an empty library said that the course had no lectures | fixed | the list is answered with 503 until a new, empty folder has its first lecture |
| [receipt-halves-bearable-sync-time](receipt-halves-bearable-sync-time.md) | With syncs of 100 ms, the receipt had four "continues" in ten refused | fixed | each commit's bytes are written twice, by two threads. That was not measured at a shard's full load |
| [refilled-shard-forgets-first-issuer](refilled-shard-forgets-first-issuer.md) | A refilled shard saved before it held the first issuer | fixed | one more round for an edge's first writes after most of a shard has restarted |
| [refused-earlier-recovers-late](refused-earlier-recovers-late.md) | A viewer who had to wait for room takes up to 5 s to recover | fixed | none |
| [refused-files-vanish](refused-files-vanish.md) | Refused files vanished | fixed | none |
| [refused-load-keeps-picture](refused-load-keeps-picture.md) | A refused load kept the last lecture's picture | fixed | The picture is black between two lectures. |
| [refused-offer-repeats-frames](refused-offer-repeats-frames.md) | After a refused offer, the screen repeated frames | fixed | none |
| [refused-paused-seek-is-silent](refused-paused-seek-is-silent.md) | A paused seek that was refused left a blank screen and no word | fixed | none |
| [refused-play-forgets-place](refused-play-forgets-place.md) | After a refused Play, the next one started at an old seek and saved there | fixed | none |
| [refused-play-keeps-old-route](refused-play-keeps-old-route.md) | A play that was refused tries again with its old route | fixed | none |
| [refused-starts-book-lead-ins](refused-starts-book-lead-ins.md) | Refused newcomers booked lead-ins that were never sent | fixed | A request may be refused for its lead-in after a stream has been opened for it |
| [relay-choice-sticks](relay-choice-sticks.md) | A cut-off edge could ask the same useless relay for ever | fixed | none |
| [relays-pile-up](relays-pile-up.md) | Two relayed links came to share a stream server, whose crash then broke the rate | fixed | a link that shares a relay asks a free one once a second, until it has moved |
| [release-put-off-under-open-page](release-put-off-under-open-page.md) | A release that was put off showed as "isn't available" for good | fixed | none |
| [release-wait-stuck-on-dead-edge](release-wait-stuck-on-dead-edge.md) | A page that waited for a release never opened once its edge had died | fixed | such a page fetches the map once |
| [release-waits-for-old-closing](release-waits-for-old-closing.md) | A release waited for edges to confirm an old closing | fixed | none |
| [reloads-evict-restored-place](reloads-evict-restored-place.md) | After a restore, one browser's reloads pushed out other devices' places | fixed | format: a restored place keeps 16 bits of its browser. One browser in 65,536 has places from 0.5.0 that pass for restored ones, and are listed last |
| [removal-drops-buffer](removal-drops-buffer.md) | A removed lecture stopped with video still in its buffer | fixed | none |
| [remove-ignores-course](remove-ignores-course.md) | `lectures remove ID --course A` deleted the lecture from every course | fixed | a script that passed such an option now fails |
| [removed-captions-stay](removed-captions-stay.md) | Captions that had been removed were tried for ever | fixed | none |
| [removed-id-reused-after-copy](removed-id-reused-after-copy.md) | A library copied without its empty folders reused a removed lecture's id | fixed | none |
| [removed-lecture-says-no-access](removed-lecture-says-no-access.md) | A launched student was told "no access" for a removed lecture | fixed | none |
| [removed-lecture-stays-on-offer](removed-lecture-stays-on-offer.md) | A removed lecture beyond the first page stayed under *Continue watching* | fixed | while such a lecture is on offer, each refresh lists up to five pages |
| [removed-shard-pages-for-a-day](removed-shard-pages-for-a-day.md) | After a shard was removed, a healthy store paged "places are not saved" | fixed | none |
| [reopened-editor-lacks-own-change](reopened-editor-lacks-own-change.md) | An editor that opened before the list had caught up lacked the page's own change | fixed | none |
| [reopened-link-skips-offer](reopened-link-skips-offer.md) | Back to a link's moment overwrote the saved place | fixed | none |
| [repeated-closing-falsely-confirmed](repeated-closing-falsely-confirmed.md) | A repeated closing was confirmed without asking any edge | fixed | none |
| [repeated-restored-opens-copies](repeated-restored-opens-copies.md) | A second `lectures restored` opened a hidden lecture at nodes with a copy | fixed | copies of a folder need such a lecture's description again before its teachers can watch it there |
| [repeated-write-deletes-live-video](repeated-write-deletes-live-video.md) | A write that a gateway repeated made `replace` delete its new video | fixed | such a failure may leave unused files |
| [replace-overwrites-captions](replace-overwrites-captions.md) | `replace` deleted captions that no option named | fixed | none |
| [replace-resets-key-interval](replace-resets-key-interval.md) | `replace` reset the key interval | fixed | none |
| [replace-swapped-exits-0](replace-swapped-exits-0.md) | `replace` with its arguments swapped reported success | fixed | one more field in a layout. A `replace` whose layout an earlier release stored is refused when run again, though it has taken effect |
| [replaced-lecture-in-bin-is-deleted](replaced-lecture-in-bin-is-deleted.md) | `lectures replace` confirmed a recording for a removed lecture | fixed | none |
| [replaced-lecture-keeps-old-figures](replaced-lecture-keeps-old-figures.md) | A new recording showed the old one's figures | fixed | `figures/ID` changes, and a studio reads each once at its start |
| [replaced-recording-mixed](replaced-recording-mixed.md) | A viewer got frames of another recording than the one admitted | fixed | none |
| [replacement-drops-buffer](replacement-drops-buffer.md) | A replaced or trimmed lecture stopped with its buffer unplayed | fixed | none |
| [report-missing-part](report-missing-part.md) | `convoy report` passed a run that lacked a part | fixed | a script that judges some parts alone must pass `--partial` |
| [request-flood-stops-viewers](request-flood-stops-viewers.md) | A flood of HTTP requests stopped the viewers of an edge or a stream server | fixed | Speed, not measured: a second epoll set for each loop, a turn of the loop before an HTTP client's first read, and a few system calls for each accepted connection. An edge answers 503 beyond 8 MiB of waiting requests. |
| [reseated-node-keeps-erasures](reseated-node-keeps-erasures.md) | A node that took a new seat still applied the erasures of its earlier one | fixed | none |
| [restart-in-outage-forgets-cache](restart-in-outage-forgets-cache.md) | A stream server that restarted while the store could only list forgot its recordings | fixed | none |
| [restart-in-turn-gives-502](restart-in-turn-gives-502.md) | Restarting two studios in turn behind nginx gave a 502 | fixed | the proxy's settings must be written again |
| [restart-loop-never-ends](restart-loop-never-ends.md) | The manual's wait after a restart never ended for a drained node | fixed | none |
| [restart-wait-ends-early](restart-wait-ends-early.md) | The manual's wait after a restart ended while the edge was dead | fixed | none |
| [restarted-edge-keeps-no-reserve](restarted-edge-keeps-no-reserve.md) | An edge that restarted with no director kept no reserve | fixed | none |
| [restarted-edge-sends-viewers-back](restarted-edge-sends-viewers-back.md) | A restarted edge sends viewers back before it has reached a healthy, distant store | fixed | none |
| [restarting-edge-keeps-slots-reserved](restarting-edge-keeps-slots-reserved.md) | While any edge kept restarting, another failure's slots stayed kept | fixed | none |
| [restore-after-500-edits-reuses-ids](restore-after-500-edits-reuses-ids.md) | After 500 edits, a restore reused ids | fixed | none |
| [restore-closes-edited-lectures](restore-closes-edited-lectures.md) | Restoring a bucket closed each lecture edited since the backup for 32 s | fixed | a restore that changes courses, release or files still closes that lecture for half a minute |
| [restore-deletes-lecture-whose-removal-was-undone](restore-deletes-lecture-whose-removal-was-undone.md) | A restore deleted a lecture whose removal had been undone | fixed | removed lectures stay for another week after a restore |
| [restore-drops-erased-student](restore-drops-erased-student.md) | A restore dropped what a once-erased student saved later | fixed | `restore` reads each key before it writes. Not timed. Restored records get other epochs, in the same format |
| [restore-drops-places-silently](restore-drops-places-silently.md) | A restore dropped places that did not fit, and did not say so | fixed | `restore` prints students' ids |
| [restore-ignores-backups-erasure](restore-ignores-backups-erasure.md) | A restore left an erased student's places on a disk that had missed the erasure | fixed | as for [lost-shard-undoes-erasure](lost-shard-undoes-erasure.md) |
| [restore-lets-studio-reuse-id](restore-lets-studio-reuse-id.md) | During a restore a studio reused an id | fixed | one question to the director for each new id |
| [restore-shuts-links-without-iat](restore-shuts-links-without-iat.md) | After a restore, no link without `iat` opened | fixed | [K26](K26-spent-link-opens-after-restore.md) was open again |
| [restore-strands-no-issuer-students](restore-strands-no-issuer-students.md) | A restore gave the places of a platform with no issuer to an issuer that was tried once | fixed | none |
| [restore-supersedes-lone-device](restore-supersedes-lone-device.md) | A restored place superseded the only device that was playing | fixed | a ticket may be up to 66 ms ahead of the clock |
| [restore-under-fast-clock-shuts-links](restore-under-fast-clock-shuts-links.md) | A restore under fast clocks shut every new link | fixed | [K26](K26-spent-link-opens-after-restore.md) was open again |
| [restore-undoes-sign-out](restore-undoes-sign-out.md) | Recovering a lost machine undid later sign-outs | fixed | format: 0.5.0 refuses a ledger that has a sign-out. `sign-out` fails, after its work in the store, if it cannot read or write the ledger |
| [restore-without-identity-opens-hidden](restore-without-identity-opens-hidden.md) | A backup that lacked `identity` opened hidden lectures | fixed | the operator must put the file back |
| [restored-skips-binned-lecture](restored-skips-binned-lecture.md) | `lectures restored` forgot the closings of a lecture that the backup had as removed | fixed | none |
| [restored-trusts-lagging-read](restored-trusts-lagging-read.md) | `lectures restored` reopened a closed lecture if one read lagged | fixed | the command writes each closed lecture's description once more, a byte longer |
| [restored-upload-makes-twin-and-loses-original](restored-upload-makes-twin-and-loses-original.md) | A restored upload became a second lecture, whose removal took the first one's original | fixed | `lectures remove` of an uploaded lecture lists the library; no original is deleted while a description is unreadable |
| [restored-upload-opens-hidden](restored-upload-opens-hidden.md) | A restore published an upload again, though its lecture had been hidden | fixed | a new field in an upload's record. Creating an upload that has a release asks the cluster once. After a restore, an upload may be hidden for another lecture's closing |
| [result-opens-other-language](result-opens-other-language.md) | A Spanish result opened with English captions | fixed | none |
| [result-overrides-chosen-captions](result-overrides-chosen-captions.md) | A search's result overrode the chosen captions | fixed | an optional parameter `language` of `/moments` |
| [resume-in-full-cluster-asks-larger-picture](resume-in-full-cluster-asks-larger-picture.md) | On a full link, a student who pauses for a moment cannot resume, as the player insists on a larger picture | fixed | such a resume takes one more request, 110 ms later |
| [resumed-download-joins-two-files](resumed-download-joins-two-files.md) | A download that was resumed after a new chapter was corrupt | fixed | none of its own |
| [resumed-download-mixes-copies](resumed-download-mixes-copies.md) | A resumed download joined two files | fixed | an old edge gives 410 for a new one's links, and [one from before the upgrade](upgrade-voids-download-links.md) resumes only with `If-Range` |
| [resumed-upload-joins-two-files](resumed-upload-joins-two-files.md) | A resumed upload joined two files | fixed | a page that resumes reads the stored parts once, as does the studio |
| [retention-outlives-its-setting](retention-outlives-its-setting.md) | A corrected retention period stayed in force, and defeated `restore` | fixed | none |
| [retired-edge-ends-lecture](retired-edge-ends-lecture.md) | A proxy's 404 for a retired edge ended the lecture | fixed | none |
| [retired-key-comes-back](retired-key-comes-back.md) | A retired key came back when two commands ran at once | fixed | none |
| [retired-node-undoes-restore](retired-node-undoes-restore.md) | A retired node that was seated again undid a restore | fixed | a restore into the backup's own store writes twice for each missing position |
| [retried-pause-outranks-later-pause](retried-pause-outranks-later-pause.md) | After an outage of the store, a paused phone's retry outranked a laptop that played later | fixed | two more writes for the first place's save when another place's clock was ahead. If that happens in the last 5 s before a pause, the two may later be listed in the wrong order behind the first |
| [return-from-hls-stops-lecture](return-from-hls-stops-lecture.md) | In a full cluster, the return from HLS stopped a lecture | fixed | a return from HLS takes a stream for one more round trip |
| [return-from-hls-undoes-erasure](return-from-hls-undoes-erasure.md) | A return from HLS saved a place after an erasure, with no press | fixed | none |
| [return-from-hls-unmutes](return-from-hls-unmutes.md) | The return from HLS unmuted a lecture, and dropped its speed | fixed | none |
| [returned-edge-routes-to-dead](returned-edge-routes-to-dead.md) | An edge that returned routed students to dead edges for 4 s | fixed | a director that was cut off together with some edges gives the others a partial map as they return, as 3915fcf did |
| [returned-server-unused-without-director](returned-server-unused-without-director.md) | With no director, edges never dial a stream server that has come back, so the next crash strands viewers | fixed | none |
| [returned-student-told-erased](returned-student-told-erased.md) | A student who had once been erased saved nothing, if their first save came with a recovery | fixed | none |
| [returning-director-refuses-plays](returning-director-refuses-plays.md) | Plays were refused when a cut-off director returned | fixed | see [the second fix](dead-edges-return-to-map.md) |
| [returning-zone-gives-reserve-away](returning-zone-gives-reserve-away.md) | A returning zone gives the reserve to newcomers, so the next zone's loss strands viewers | fixed | a node that wakes while no director is elected admits fewer newcomers until one is |
| [returning-zone-sheds-viewers](returning-zone-sheds-viewers.md) | A zone's return overfills the other zones' stream servers with padding | fixed | distant links to a slow or busy server are warmed later, or less, so a first lead-in there can take more round trips |
| [rewind-hides-offer](rewind-hides-offer.md) | The word about going back hid the offer of another place | fixed | none |
| [rewound-after-network-blip](rewound-after-network-blip.md) | After an edge's own outage, viewers went back although the store was healthy | fixed | none |
| [rival-saves-get-no-quorum](rival-saves-get-no-quorum.md) | Rival saves were told that a healthy store had no quorum | fixed | none |
| [rotation-refuses-launches](rotation-refuses-launches.md) | Launches failed while a new key was on its way to the edges | fixed | A launch's token grows by about 80 bytes for each earlier key in the file, up to four. |
| [salvage-revives-expired-place](salvage-revives-expired-place.md) | A salvage put an expired position over the acknowledged one | fixed | none |
| [same-frame-not-offered-again](same-frame-not-offered-again.md) | A place that had been accepted once was not offered again | fixed | none |
| [same-name-behind-proxy](same-name-behind-proxy.md) | Behind a proxy, a second edge of one name was let in | fixed | a new field in a node's hello. A node that returns within 1 s of a silent death joins 2 s later |
| [save-here-loses-stream](save-here-loses-stream.md) | "Save it here" threw a playing viewer off a full cluster | fixed | none |
| [saved-return-falls-back-to-hls](saved-return-falls-back-to-hls.md) | A paused return from HLS went back to HLS after a short outage | fixed | none |
| [scc-non-drop-drifts](scc-non-drop-drifts.md) | SCC captions with non-drop timecode ran 3.6 s an hour early | fixed | captions that were stored before keep their times until they are added again |
| [scrolling-in-pause-gives-up-place](scrolling-in-pause-gives-up-place.md) | A paused student who scrolls down the course's page loses their place on the edge | fixed | up to seven paused frames of a student stay connected out of sight |
| [search-confuses-long-words](search-confuses-long-words.md) | The search took long words for each other | fixed | none of its own |
| [search-finds-scattered-characters](search-finds-scattered-characters.md) | Search found the scattered characters of a Thai or Chinese word | fixed | the index of such captions also holds each row of two and three characters |
| [search-finds-words-not-spoken](search-finds-words-not-spoken.md) | The search found words that were not spoken | fixed | at worst a search scans the stored words of the lectures that its token opens |
| [search-gives-three-of-five-moments](search-gives-three-of-five-moments.md) | The search gave three moments where five are promised | fixed | a lecture's tracks are each searched |
| [search-gives-too-few-moments](search-gives-too-few-moments.md) | The search gave three of a word's five moments | fixed | none of its own |
| [search-keeps-replaced-recordings-length](search-keeps-replaced-recordings-length.md) | Search went by the length of a recording that had been replaced | fixed | none |
| [search-misses-nearby-words](search-misses-nearby-words.md) | The search missed one pair of nearby words in four | fixed | none of its own |
| [search-misses-word-over-three-cues](search-misses-word-over-three-cues.md) | A search missed a word that ran over three cues, or had a variation selector | fixed | none |
| [search-misses-words-at-apostrophes](search-misses-words-at-apostrophes.md) | The search missed words at apostrophes | fixed | none |
| [search-misses-words-in-close-cues](search-misses-words-in-close-cues.md) | The search missed words that were two cues apart | fixed | a larger index: see [the search's design](../caption-search.md) |
| [second-copy-silently-drops-chapters](second-copy-silently-drops-chapters.md) | A second copy left new chapters behind | fixed | the command now exits with 2 where a change or removal in the folder stays behind |
| [second-restore-drops-later-place](second-restore-drops-later-place.md) | Restoring a later backup after an earlier one dropped the latest place | fixed | the same backup, restored again after the student has gone on, can push out an older place that it had restored, and names it |
| [second-restore-reuses-ids](second-restore-reuses-ids.md) | A second restore reused ids | fixed | a new field between nodes |
| [second-restore-undoes-first](second-restore-undoes-first.md) | Restoring an earlier backup after a later one set a student back | fixed | none |
| [second-store-beside-running-shard](second-store-beside-running-shard.md) | Empty nodes founded a second store beside a running shard | fixed | speed: a new store is founded 0.1 s later |
| [second-tab-asks-too-soon](second-tab-asks-too-soon.md) | Of two tabs that open one link together, one is told that it has been used | fixed | none |
| [second-trim-drops-first-caption](second-trim-drops-first-caption.md) | Moving only a trim's end dropped the first caption | fixed | none |
| [seed-1000376](seed-1000376.md) | A start whose first frame is lost waits too long for a second silent edge | fixed | none |
| [seed-106592](seed-106592.md) | A new run was braked by the last one's holds | fixed | none |
| [seed-1101902](seed-1101902.md) | A refusal on a kept connection comes late | fixed | none |
| [seed-1201341](seed-1201341.md) | A player leaves an edge that has just woken and admitted it | fixed | none |
| [seed-1402757](seed-1402757.md) | A newcomer who acts three times in 32 ms is refused for slots | fixed | none |
| [seed-1408202](seed-1408202.md) | A seek is late when its edge dies while another is frozen | fixed | a crowded edge takes a few more seeks |
| [seed-1582](seed-1582.md) | A recovery was braked by holds for another step back | fixed | none |
| [seed-2348](seed-2348.md) | A resume after a refused seek was judged against the old place | fixed | none |
| [seed-305122](seed-305122.md) | A player took back the place that it had saved for an interruption | fixed | none |
| [seed-305371](seed-305371.md) | A viewer who had come with patience was not told that their stream's server had failed | fixed | none |
| [seed-318333](seed-318333.md) | A play gets no answer in time while the only listed edge is deaf | fixed | none |
| [seed-319400](seed-319400.md) | Newcomers took the reserve while one of two edges had not measured its room | fixed | where one edge is larger than all the others together, the newcomers' level rises to its mark by a hundredth a second |
| [seed-320563](seed-320563.md) | A victim who booked from the buffer was counted as not recovering | fixed | none |
| [seed-5572](seed-5572.md) | A distant resume reaches a faster speed late if its edge is deaf | fixed | none |
| [seed-571](seed-571.md) | An edge that had just been cut off called itself sound | fixed | none |
| [seed-700876](seed-700876.md) | A first frame after 563 ms | fixed | A start that finds no slot is refused, where it could have joined a stream whose server has been quiet for 120 ms |
| [seed-703366](seed-703366.md) | 5 s of play with no save when an edge froze during play from memory | fixed | one more request from a viewer whose request crossed a failure |
| [seed-708142](seed-708142.md) | No frame for 3.4 s after an edge froze | fixed | one more request from a viewer whose request crossed a failure |
| [seed-711061](seed-711061.md) | No frame on the screen for 1.7 s when an edge froze during play from memory | fixed | one more request from a viewer whose request crossed a failure |
| [seed-713866](seed-713866.md) | No frame for 5.4 s after an edge was cut off inwards | fixed | one more request from a viewer whose request crossed a failure |
| [seed-800194](seed-800194.md) | A distant seek is late if the present edge wins it and is cut off before the first frame | fixed | none |
| [seed-807981](seed-807981.md) | Recovery was late when a waking edge reported a quorum that was gone | fixed | after an outage of the store, an edge may report a shard back up to half a second later. At a round trip of about half a second to the store, [`status` can call a shard unreached while it saves](distant-shard-reported-out-of-reach.md) |
| [seed-813074](seed-813074.md) | A distant start is late if a slow edge admits it and is cut off before the first frame | fixed | none |
| [seed-909171](seed-909171.md) | A save is late when a draining edge's refusal outranks two admissions | fixed | none |
| [seed-917191](seed-917191.md) | Recovery is late when two replicas that serve in turn pass for a quorum | fixed | none |
| [seed-9302983](seed-9302983.md) | A viewer of a deaf edge goes back although the store has a quorum | fixed | none |
| [seed-9309893](seed-9309893.md) | One simulation reported a wrong "continue" | fixed | none |
| [seek-at-failover-never-connects](seek-at-failover-never-connects.md) | Behind a proxy, a distant player cancelled its own dials | fixed | behind a proxy, a distant start whose first edge is frozen waits longer for the second |
| [seek-ignored-after-refusal](seek-ignored-after-refusal.md) | After a final refusal, seeks were ignored | fixed | none |
| [seek-in-pause-goes-second](seek-in-pause-goes-second.md) | A seek in a pause put an outage's sitting behind an older place | fixed | none |
| [server-without-scheme](server-without-scheme.md) | `<convoy-player server="host:port">` failed, with a misleading message | fixed | a `server` that is a relative path must begin with `.` or `/` |
| [sharing-course-opens-owners-hidden-lecture](sharing-course-opens-owners-hidden-lecture.md) | Another course's release opened a lecture to the owner's students | fixed | none |
| [short-outage-fails-command](short-outage-fails-command.md) | A one-second outage of the bucket failed most lecture commands | fixed | a command takes half a minute to report a store that is away |
| [short-stall-closes-edge](short-stall-closes-edge.md) | After a network stall of 500 ms, an idle edge refused newcomers and dropped viewers | fixed | A link that a rush really fills is found about a second later: see [the figures](longer-route-closes-edge.md#what-it-cost) |
| [sign-out-leaves-token-in-tab](sign-out-leaves-token-in-tab.md) | Sign out left a working token in the tab's storage | fixed | a tab from before the upgrade is signed out at its next reload |
| [sign-out-plays-on-at-silent-edge](sign-out-plays-on-at-silent-edge.md) | While the page's edge is silent, a lecture plays on after Sign out | fixed | none |
| [sign-out-spares-uploading-tab](sign-out-spares-uploading-tab.md) | A tab that was uploading survived Sign out | fixed | none |
| [signed-out-401-is-not-json](signed-out-401-is-not-json.md) | A request that a sign-out interrupted got a 401 that was not JSON | fixed | none |
| [signed-out-tab-redirects-next-launch](signed-out-tab-redirects-next-launch.md) | A signed-out tab sent the next student to the last one's lecture | fixed | none |
| [signed-out-teacher-still-publishes](signed-out-teacher-still-publishes.md) | A signed-out teacher's open requests still changed lectures | fixed | a read of the store for each change and each 8 MiB of an upload. Without a quorum each waits up to 1 s for it |
| [sigterm-hangs-on-hung-library](sigterm-hangs-on-hung-library.md) | A stream server with a hung file did not exit on SIGTERM | fixed | none |
| [silent-after-edge-dies](silent-after-edge-dies.md) | A lecture played in silence once the edge that served the page had died | fixed | every page with the player has an audio context, and fetches the script for sound |
| [six-uploads-block-teachers-page](six-uploads-block-teachers-page.md) | Six uploads blocked the teacher's page | fixed | none |
| [size-takes-one-edge](size-takes-one-edge.md) | `sim --size` counted streams as if one edge held everybody | fixed | sizing simulates twice |
| [sized-cluster-refuses-its-trace](sized-cluster-refuses-its-trace.md) | A cluster built as `sim --size` said refused students of the same trace | fixed | it asks for more edges |
| [skip-under-trim-erases-place](skip-under-trim-erases-place.md) | A skip before Play erased a place that a trim had cut off | fixed | none |
| [skip-while-refused-erases-place](skip-while-refused-erases-place.md) | A skip during a refused start erased the student's place | fixed | none |
| [sleeping-laptop-undoes-erasure](sleeping-laptop-undoes-erasure.md) | A laptop that slept through an erasure stored the old place again | fixed | none |
| [sleeping-links-refuse-start](sleeping-links-refuse-start.md) | One stalled server has a start refused, as the other distant servers' links are asleep | fixed | none |
| [slow-captions-block-others-trims](slow-captions-block-others-trims.md) | One course's caption file held up every other course's trims | fixed | as many caption files are converted at once as there are courses that send one |
| [slow-clock-edge-ends-lecture](slow-clock-edge-ends-lecture.md) | One edge with a slow clock ended a lecture | fixed | a request for a removed lecture goes to up to seven edges |
| [slow-clock-revives-expired](slow-clock-revives-expired.md) | After a power cut, one slow clock brought expired places back | fixed | one more field in a replica's state, written once a day |
| [slow-clock-skips-refresh](slow-clock-skips-refresh.md) | On a device whose clock is slow, `refreshToken` was not called before the token expired | fixed | one more field, `time`, in the answer to `/v1/lectures/N/start` |
| [slow-decoder-blanks-picture](slow-decoder-blanks-picture.md) | A slow decoder's picture was hidden as out of date | fixed | none |
| [slow-edge-sheds-other-edges](slow-edge-sheds-other-edges.md) | One edge's narrow way in made stream servers drop other edges' viewers | fixed | A link that a rush really fills is found about a second later: see [the figures](longer-route-closes-edge.md#what-it-cost) |
| [slow-name-blocks-dials](slow-name-blocks-dials.md) | One slow look-up kept an edge from its own cluster | fixed | A name whose look-up takes over 50 ms is dialled at its last address until the answer comes. |
| [slow-seek-never-ends](slow-seek-never-ends.md) | On a slow link, a seek with a long lead-in never played | fixed | After a lead-in, an edge that has gone deaf is noticed later, by up to four times as long as the lead-in took. |
| [slow-share-makes-nodes-unready](slow-share-makes-nodes-unready.md) | A large library on a file server made every node unready | fixed | up to 64 short-lived threads for each look at a folder |
| [slow-webm-refused-as-joined](slow-webm-refused-as-joined.md) | One take of slow two-pass VP8 was refused as several recordings | fixed | none |
| [source-overwritten-during-ingest](source-overwritten-during-ingest.md) | A file that was replaced during its conversion was never ingested | fixed | ingest reads each file twice more |
| [spanish-page-gives-english-reasons](spanish-page-gives-english-reasons.md) | The Spanish page gave reasons in English | fixed | none |
| [spare-twin-takes-name](spare-twin-takes-name.md) | After a change of director, a spare twin took the name of a working edge | fixed | a new field in a node's hello |
| [speed-change-late-at-frozen-edge](speed-change-late-at-frozen-edge.md) | A change of speed spends 200 ms waiting for a route, and then starts late | fixed | a distant student's change of speed more often goes by the old route, or dials a rival |
| [speed-change-starts-late](speed-change-starts-late.md) | A change of speed showed its first frame after 500 ms | fixed | that run starts with up to 200 ms less cushion |
| [speed-in-outage-refused-late](speed-in-outage-refused-late.md) | With no quorum, a change of speed in a waiting "continue" is refused late | fixed | none |
| [split-last-chunk-aborts-studio](split-last-chunk-aborts-studio.md) | A valid chunked request that arrived in pieces aborted the studio | fixed | none |
| [stale-heir-loses-saves](stale-heir-loses-saves.md) | The handover at an orderly stop could lose acknowledged saves | fixed | none |
| [stale-read-deletes-lecture](stale-read-deletes-lecture.md) | One stale read made ingest delete what it had just published | fixed | after some rare failures unused files stay in the bucket |
| [stall-without-director-closes-node](stall-without-director-closes-node.md) | With no director, room that a node gives up at a stall does not come back | fixed | if a full cluster has no director for over 10 s after a node's stall, that node's newcomers can take its part of the reserve for a zone, as in 0.5.0 |
| [start-before-release](start-before-release.md) | `/start` answered before the release | fixed | Protocol: it now gives 403 with `Retry-After`. |
| [start-in-lag-keeps-lecture-open](start-in-lag-keeps-lecture-open.md) | A read that lagged during a listing was never repeated | fixed | after a start a node lists the bucket twice, and reads up to 200 descriptions 11 times in half an hour |
| [stats-etcd-tls](stats-etcd-tls.md) | `convoy stats` always failed with an encrypted etcd | fixed | none |
| [status-alarms-after-install](status-alarms-after-install.md) | The installation's last check showed false TROUBLE lines | fixed | one more report to the director at each change of a node's condition |
| [status-blind-to-volume-outage](status-blind-to-volume-outage.md) | `convoy status` showed no trouble while the bucket gave no object | fixed | three more reads for each scan while `changed` is damaged |
| [status-silent-without-store](status-silent-without-store.md) | `convoy status` showed no trouble while no edge reached the store | fixed | none |
| [steering-passes-stated-limit](steering-passes-stated-limit.md) | Streams ran faster than the manual's 4.5% | fixed | at speeds of 1.25, 1.75 and 2, streams meet up to 5% later. Normal speed is unchanged |
| [step-after-refusal-undoes-seek](step-after-refusal-undoes-seek.md) | After a final refusal, a step by one frame undoes the seek before it | fixed | none |
| [still-slides-refused](still-slides-refused.md) | A capture of still slides in Matroska was refused as undecodable | fixed | the warning for a still picture that cannot be decoded names only its first second |
| [stopped-copy-refuses-replaced-lecture](stopped-copy-refuses-replaced-lecture.md) | A copy that stopped in an upload refused that lecture once it was replaced | fixed | two more requests for each copied lecture |
| [store-outage-slows-uploads](store-outage-slows-uploads.md) | Without a quorum, an upload waited a second for each part | fixed | until a studio hears that the store is back, which it asks every second, it may store parts other than the last for a teacher who has just been signed out |
| [stored-caption-track-still-cannot-be-deleted](stored-caption-track-still-cannot-be-deleted.md) | A caption track of 0.5.0 still could not be deleted | fixed | `lectures replace` finds a malformed `--remove-captions` only after converting |
| [stored-long-cue-stops-export](stored-long-cue-stops-export.md) | A long cue that 0.5.0 had stored stopped `lectures export` | fixed | none |
| [stored-overlaps-block-other-captions](stored-overlaps-block-other-captions.md) | A track of 0.5.0 with many overlapping cues kept every other language out | fixed | none |
| [streams-stay-away-from-idle-home](streams-stay-away-from-idle-home.md) | In a nearly full cluster, streams never move back to their own zone's idle servers | fixed | a crowd that arrives during such moves may take a few slots of the reserve |
| [students-pages-small-faults](students-pages-small-faults.md) | Small faults of the student's pages | fixed | none |
| [studio-401-is-not-json](studio-401-is-not-json.md) | A studio's 401 was not the documented JSON | fixed | none |
| [studio-before-mount-loses-upload](studio-before-mount-loses-upload.md) | A studio that started before its mount confirmed uploads, and lost them | fixed | a library has a new file, `identity`. A studio is not ready until a director, an edge or a stream server has answered it |
| [studio-takes-spent-link](studio-takes-spent-link.md) | Without a quorum, a studio took a spent link | fixed | without a quorum a program's bare token gets 503 at a studio |
| [studio-without-ffmpeg-fails-others-uploads](studio-without-ffmpeg-fails-others-uploads.md) | A studio without FFmpeg failed others' uploads | fixed | if no studio can convert, uploads wait, and only the operator is told why |
| [styling-orders-shown-as-text](styling-orders-shown-as-text.md) | Common SubRip styling showed as text | fixed | none |
| [subtitle-track-garbled](subtitle-track-garbled.md) | Subtitle tracks lost backslashes and gained others | fixed | in an MP4 track, a typed `<i>` is now text, as that format means it, and a style for the whole track is left out |
| [superseded-viewing-is-sent-back](superseded-viewing-is-sent-back.md) | A superseded viewing was sent back | fixed | none |
| [switch-after-halt-late](switch-after-halt-late.md) | A `seek` with `switching` after a `halt` started 720 ms late | fixed | none |
| [switch-repeats-frames](switch-repeats-frames.md) | A switch of rendition began at a frame that had been sent | fixed | A switch no longer shares an opening stream with a start, or with a switch from another stream |
| [switch-up-piles-key-frames](switch-up-piles-key-frames.md) | A class that switched to a larger rendition overfilled the link with key frames | fixed | Where the link's rate is known, part of a class on a slide stays in the smaller rendition |
| [switching-handover-cuts-lead-in](switching-handover-cuts-lead-in.md) | A `handover` with `switching` got a lead-in with no key frame | fixed | none |
| [take-over-by-one-click](take-over-by-one-click.md) | One click took over another course's lectures | fixed | none |
| [take-over-moves-figures](take-over-moves-figures.md) | A take-over moved last term's figures to the new course | fixed | an edge keeps the owner's name for each viewer |
| [take-over-opens-scheduled-lecture](take-over-opens-scheduled-lecture.md) | A take-over opened a lecture that was scheduled for later | fixed | none |
| [take-over-skips-shared-lectures](take-over-skips-shared-lectures.md) | A take-over skipped lectures that the new course already borrowed | fixed | none |
| [taken-offer-drops-paused-place](taken-offer-drops-paused-place.md) | Taking an offer in a pause left no way back | fixed | one save |
| [taken-offer-loses-left-place](taken-offer-loses-left-place.md) | Taking an offer did not keep the place that was left, if another device had continued from it | fixed | a page of 0.5.0 cannot ask for that, so its retries can still bring back a place until it is reloaded |
| [taking-offer-in-full-cluster-stops-lecture](taking-offer-in-full-cluster-stops-lecture.md) | In a full cluster, "Continue from 20:01" ends a playing student's stream and gives their place away | fixed | none |
| [teacher-signed-in-again-after-sign-out](teacher-signed-in-again-after-sign-out.md) | A teacher's tab signed itself in again after Sign out | fixed | none |
| [ten-channels-refused](ten-channels-refused.md) | A WAV file with ten channels was refused | fixed | none |
| [throttled-rereads-never-end](throttled-rereads-never-end.md) | A node asked a throttling store for the same descriptions with no end | fixed | a repeated read that fails raises no alarm while others are answered |
| [ticket-duel](ticket-duel.md) | Two devices that started together outbid each other's tickets, and neither was saved | fixed | one more round to the store for a save's third ticket and each later one |
| [tickets-renew-together](tickets-renew-together.md) | After two replicas had restarted, all tickets were renewed together every ten minutes | fixed | a ticket is renewed after 9.5 minutes on average, where it was 10 |
| [title-search-matches-hidden-code](title-search-matches-hidden-code.md) | A search matched a course's code that the student never sees | fixed | a token of one course no longer finds its lectures by that course's code |
| [title-search-minds-hyphens](title-search-minds-hyphens.md) | The title search missed "E-mail" for "email" | fixed | none |
| [token-after-sign-out-is-void](token-after-sign-out-is-void.md) | A token from just after a sign-out was void | fixed | `convoy sign-out` takes a second longer |
| [token-with-newline-never-plays](token-with-newline-never-plays.md) | A token with a final newline loaded, and never played | fixed | none |
| [torn-last-writes-stop-shard](torn-last-writes-stop-shard.md) | A power cut that tore unsynced writes stopped the shard | fixed | none |
| [transcript-box-finds-unspoken-words](transcript-box-finds-unspoken-words.md) | The transcript's box showed Chinese and Thai lines that lack the word | fixed | none |
| [transcript-box-misses-words](transcript-box-misses-words.md) | The transcript's box missed Korean and Arabic words, and parts of compounds | fixed | none |
| [transcript-filter-disagrees](transcript-filter-disagrees.md) | The transcript's box disagreed with the course's search | fixed | the box no longer finds the middle of a word, or a beginning of under four letters |
| [trim-drops-first-caption](trim-drops-first-caption.md) | A trim dropped a caption that lay wholly in the part that the teacher kept | fixed | a trimmed lecture's description may have `trim_moved_by` |
| [trim-without-cues-breaks-search](trim-without-cues-breaks-search.md) | A trim that emptied a caption track took the lecture out of the search | fixed | none |
| [trimmed-end-keeps-cut-captions](trimmed-end-keeps-cut-captions.md) | Captions that an edit had cut off an MP4 file's end were stored | fixed | [a warning for fragmented files](fragmented-mp4-late-cues-unwarned.md) |
| [trimmed-mkv-shifts-captions](trimmed-mkv-shifts-captions.md) | A trim within a cue made all of a lecture's captions late | fixed | none |
| [trimmed-mp4-shifts-captions](trimmed-mp4-shifts-captions.md) | A lossless trim made all the captions of an MP4 file early | fixed | a file of several edits draws a warning, and its captions are read as before |
| [trimmed-plots-miss-the-bar](trimmed-plots-miss-the-bar.md) | A trimmed lecture's plots did not line up with its bar | fixed | none |
| [ttml-ruby-joins-the-text](ttml-ruby-joins-the-text.md) | TTML's ruby readings became part of the sentence | fixed | none |
| [turned-away-edge-serves](turned-away-edge-serves.md) | An edge that was turned away served by its old map | fixed | none |
| [turned-away-late-still-serves](turned-away-late-still-serves.md) | An edge that was turned away after it had a map served on | fixed | none |
| [tus-head-rewrites-metadata](tus-head-rewrites-metadata.md) | A tus `HEAD` did not give back the client's metadata | fixed | one more field in an upload's record |
| [twin-studios-never-convert](twin-studios-never-convert.md) | Two studios with one name took each other's job for ever | fixed | none |
| [two-damaged-logs-lose-a-save](two-damaged-logs-lose-a-save.md) | Damage to two write-ahead logs went unnoticed | fixed | a second small synced write in each commit, a log that is read twice at a start, and a file `RECEIPT` in the data folder |
| [two-directors-one-name](two-directors-one-name.md) | Two directors with one name were both elected | fixed | the election's value in etcd changes |
| [two-elements-overwrite-place](two-elements-overwrite-place.md) | Two players of one lecture on a page overwrote each other's place | fixed | the first save of a lecture that is opened again in one page takes a ticket, as after a reload: one more round trip |
| [two-microphones-refused](two-microphones-refused.md) | A recording with over a hundred stretches on one channel could not be ingested | fixed | none |
| [two-runs-shrink-picture](two-runs-shrink-picture.md) | A change of speed and a pause could shrink the picture on a good link | fixed | A link that is too slow is noticed one stall later after a seek. |
| [two-saves-get-tickets-for-ever](two-saves-get-tickets-for-ever.md) | Two claims in flight got tickets for ever | fixed | none |
| [typed-chapters-dropped](typed-chapters-dropped.md) | Typed chapters were dropped | fixed | none |
| [unasked-double-click-picks-twice](unasked-double-click-picks-twice.md) | In a frame that may not ask, a double click on Choose sent two answers | fixed | none |
| [unbooked-seeks-stall-playing-viewers](unbooked-seeks-stall-playing-viewers.md) | One student's seeks without a lead-in overfill the link | fixed | A seek with `"lead_in":false` can be refused for the link, like any other. The lead-ins of victims and of switches down now count as debt, so starts and seeks wait behind them. See also [the share](one-students-seeks-refuse-others.md) |
| [unchanged-captions-conflict](unchanged-captions-conflict.md) | A colleague's other edit keeps an open editor from replacing captions | fixed | a new field in a teacher's description |
| [undrain-forgotten-after-a-day](undrain-forgotten-after-a-day.md) | A node that was away for over a day came back drained | fixed | a dead node that may have missed an undrain stays in `status` until it returns or is drained |
| [unfinished-growth-passes-for-five](unfinished-growth-passes-for-five.md) | The zones' outlook takes an unfinished growth for a shard of five | fixed | none |
| [unfinished-upload-published](unfinished-upload-published.md) | An upload that was never completed was published | fixed | one more request for each uploaded file |
| [unlike-a-video-element](unlike-a-video-element.md) | `play()`, `playbackRate` and `pause` were not as for a video | fixed | none |
| [unmounted-studio-swallows-notes](unmounted-studio-swallows-notes.md) | A studio without its mount acknowledged notes on viewings | fixed | one small read for each write to a folder |
| [unmuted-by-key-stays-silent](unmuted-by-key-stays-silent.md) | Unmuted with a key, a lecture played on in silence | fixed | none |
| [unplayed-page-hides-removal](unplayed-page-hides-removal.md) | An unplayed page hid that its lecture was removed or replaced | fixed | none |
| [unread-files-copied](unread-files-copied.md) | Each unread answer held its own copy of a file | fixed | none |
| [unread-lead-ins](unread-lead-ins.md) | A client that sought and did not read grew the edge by 150 MiB | fixed | A `play` is refused while 512 KiB are unread |
| [unreadable-description-unreported](unreadable-description-unreported.md) | `status` showed no trouble on a node that could read no description | fixed | none |
| [unready-edge-counts-as-reserve](unready-edge-counts-as-reserve.md) | An edge that could serve nobody counted as the reserve | fixed | while an edge is unready, the others take fewer newcomers |
| [unready-server-counts-as-reserve](unready-server-counts-as-reserve.md) | A stream server that had lost its library still counted as the reserve | fixed | none |
| [unsignable-launch-ends-edge](unsignable-launch-ends-edge.md) | A launch that could not be signed ended the edge | fixed | none |
| [up-after-drain](up-after-drain.md) | `convoy up` could not start after a drain | fixed | none |
| [upgrade-ends-open-lecture](upgrade-ends-open-lecture.md) | After an upgrade, a student's own launch ended her open lecture | fixed | none |
| [upgrade-handover-overfills](upgrade-handover-overfills.md) | The rolling upgrade from 0.3.0 breaks the rate | fixed | After a handover or a recovery, a player sends up to four more reports |
| [upgrade-leaves-originals-readable](upgrade-leaves-originals-readable.md) | After the upgrade, other users could still read the originals of 0.5.0 | fixed | none |
| [upgrade-replaces-unedited-config](upgrade-replaces-unedited-config.md) | An upgrade replaced a config that had never been edited | fixed | new settings' comments reach only `/usr/share/convoy/convoy.toml` |
| [upgraded-backup-not-renamed](upgraded-backup-not-renamed.md) | An upgraded store's backup was restored to the students of `none` | fixed | none |
| [upload-without-room-waits-silently](upload-without-room-waits-silently.md) | An upload waited for room without a word | fixed | none |
| [used-launch-undoes-sign-out](used-launch-undoes-sign-out.md) | Posting a launch again undid a sign-out | fixed | none |
| [victims-overfill-shared-link](victims-overfill-shared-link.md) | Victims overfill a link that another program uses steadily | fixed | none |
| [victims-wait-beside-drained-edge](victims-wait-beside-drained-edge.md) | Victims wait for good beside a drained edge that is running and empty | fixed | an edge that was reported as drained can have viewers again, until another edge takes them |
| [viewer-who-keeps-up-cut-as-slow](viewer-who-keeps-up-cut-as-slow.md) | A viewer who keeps up is detached as `slow_reader` | fixed | none |
| [voice-tag-ends-in-arrow](voice-tag-ends-in-arrow.md) | A caption's tag that ended in an arrow would end its cue in a browser | fixed | none |
| [waiting-link-undoes-sign-out](waiting-link-undoes-sign-out.md) | A link that waited for the store undid a Sign out | fixed | none |
| [watched-again-stays-watched](watched-again-stays-watched.md) | A lecture stayed "Watched" when it was watched again | fixed | [look-up-removes-watched](look-up-removes-watched.md) is open again |
| [weekly-compaction-never-comes](weekly-compaction-never-comes.md) | In a quiet store an erased id stayed in the files | fixed | speed: a replica compacts the keys that it gives to a new shard, and all its files after a restart that interrupts a purge. Format: the key `\xff/purge` |
| [went-back-drops-returned-student](went-back-drops-returned-student.md) | A restore left out what a once-erased student had saved since | fixed | none |
| [withdrawn-keys-still-trusted](withdrawn-keys-still-trusted.md) | A platform could not withdraw its last key | fixed | Availability: a platform that answers with an empty key set by mistake locks its students out until the next fetch, 2 s after a refusal. |
| [woken-studio-revives-removed-lecture](woken-studio-revives-removed-lecture.md) | A studio that woke published a lecture that had been removed | fixed | none |
| [zero-padded-avi-loses-end](zero-padded-avi-loses-end.md) | An AVI file whose end was still zeros lost that part unnoticed | fixed | none |
| [zeroed-record-shuts-out-sign-ins](zeroed-record-shuts-out-sign-ins.md) | Sixteen zero bytes shut every signed-in student out of an edge | fixed | none |
| [zeros-in-piped-avi-silent](zeros-in-piped-avi-silent.md) | Zeros in an AVI file that was written to a pipe lose that part unnoticed | fixed | none |
| [zeros-lose-recording-silently](zeros-lose-recording-silently.md) | Zeros from an unfinished copy lost part of a recording with no warning | fixed | A whole fragmented MP4 file with no closing index, and much padding of zeros, draws a warning too. Nothing tells it from an unfinished copy. |
