# The journal

Each file records one decision: the problem, the options with their numbers, and what failed. Figures and names are those of its day.
[The manual](../README.md#the-manual) describes the product as it is. **Replaced** marks a decision that a later one undid, in whole or in part.

[Bugs](bugs/README.md) has a file for each bug that testers found, and [what the fixes cost in speed](cost-of-the-fixes.md). [Reviewers object](reviews-of-changed-tests.md) to some of their tests. [The manual's contradictions](contradictions.md) were settled one by one.

## The shape of the system

| Decision | Outcome |
|---|---|
| [Two tiers](two-tiers.md) | Edges that only copy stand between stream servers and viewers, so that a merge saves real bytes |
| [The edge's schedule](edge-schedule.md) | The edge times every frame, and a merge, a recovery and a handover all seat a waiter |
| [Multicast](multicast.md) | A second way to deliver the same stream, signed by a hash tree. It saves bytes, and little processor time |
| [Memory at the edge](edge-memory.md) | An edge may keep frames, and evicts by next use. The stream's server stands by, so it saves bytes and no slots |

## Merging

| Decision | Outcome |
|---|---|
| [The steering rule](steering-rule.md) | A discounted merge tree where streams are dense, and lasting neighbours where they are sparse |
| [Time-shift](time-shift.md) | A lone viewer halts, and waits for another's stream for as long as their buffer lasts |
| [Send-ahead](send-ahead.md) | Frames go early in batches, as a debt that the planner repays within 10 s |
| [A simulator without frames](simulator.md) | `convoy sim` shares the planner, time-shift and placement code, and models the rest |
| [Long messages](long-messages.md) | Light video goes nine frames a message, paid for by running 1% fast. It replaces the batching of send-ahead. **Replaced** by twelve frames |
| [Twelve frames](twelve-frames.md) | A stream with no merge in sight runs 2.6% fast, and a message waits for the brake. Thirteen frames lost, and so did long batches of heavy video. [Tests changed](changed-tests-pace.md) |
| [Fewer beats](fewer-beats.md) | Longer silences for players that ask for them, and rounds that visit few viewers. One tick for all saves lost. [Two tests changed](changed-tests-beats.md) |
| [Company](company.md) | The edge advises who should halt, and the streams that this saves pay for fewer messages. It has parking's measurement |

## The rate promise

| Decision | Outcome |
|---|---|
| [The steering limit](steering-limit.md) | A fixed 4% each way. **Replaced** by [the rate budget](rate-budget.md) |
| [The rate budget](rate-budget.md) | A standing margin on the slow side, and a brake on the fast side. Its 200 ms timeout is **replaced** in [the distant players](distant-players.md), and its votes in [piled-up delays](piled-up-delays.md) |
| [Too many frames](too-many-frames.md) | Held frames leave on schedule, and a player carries its last 10 s to a new edge |
| [The distant players](distant-players.md) | Resend after 60 ms. Extra beats and gentler steering gained little |
| [Piled-up delays](piled-up-delays.md) | Any one viewer whose brake fills slows their stream, and a player doubts its quickest transit by its usual delay |

## Admission

| Decision | Outcome |
|---|---|
| [Measuring room](measuring-room.md) | Room from the last seconds' readings, and thrift. **Replaced** by [steady capacity](steady-capacity.md) |
| [Steady capacity](steady-capacity.md) | Capacity changes over minutes, with one guard, shedding only in lasting trouble, and cheap refusals |
| [Scarce slots](scarce-slots.md) | A viewer who plays from their buffer is promised a slot, and a class that waits or starts together shares one |
| [The slowest starts](slowest-starts.md) | A rush filled one edge's core before its count of viewers, so edges admit by processor time |
| [Stated links](stated-links.md) | A node needs its link's rate, and keeps one fallback for a backlog. It replaces part of steady capacity |
| [A pacer for the link](link-pacer.md) | One queue and one debt. Slides still take up to 1.12 times the simulated streams |
| [A student's share of bursts](burst-shares.md) | Each student pays off their own lead-ins and key frames with a sixteenth of the link |
| [Going on unsaved](going-on-unsaved.md) | With no quorum, only a failure sends a viewer back |
| [Jammed links](jammed-links.md) | An edge drains its backlog, and takes no timeout of its own making for an outage of the store |

## Placement and routes

| Decision | Outcome |
|---|---|
| [Bands](bands.md) | Cut a busy lecture by phase. Filling edges to 80%, the forecast, slices and routine handovers are **replaced** by [spreading](spreading.md) |
| [Spreading](spreading.md) | Edges keep near equal shares by steering requests, and few viewers move. A herd's owners take turns |
| [Fewer moves](fewer-moves.md) | Light edges get the phases round a herd, and only true strays move |
| [Short routes](short-routes.md) | A route stays under 2 KB by naming the viewer's own edge for far bands. A list of owners names six times as many |
| [Membership](membership.md) | Links decide who is alive, and etcd only elects the director |

## Failures

| Decision | Outcome |
|---|---|
| [Recovering together](recovery.md) | A successor gathers companions, and opens a tenth of the streams that plain reconnecting would |
| [Failure detection](failure-detection.md) | A deaf edge resets its viewers, and a slow peer is given time. Giving a server up for a late echo is **replaced** in [too many frames](too-many-frames.md) |
| [Bad copies](bad-copies.md) | A stream that its server cannot read moves to another before it is given up |
| [Stranded edges](stranded-edges.md) | The director drains an edge that reaches fewer shards than another. Stream servers and edges relay for it |
| [Four violations in the audit](last-audit-failures.md) | The reserve in whole slots, a stranded edge that empties sooner, and a new stream's whole lead at once |
| [Standbys](standbys.md) | A connection to the successor in calm times beats one that is begun at the first doubt |
| [Dialling](dialling.md) | One rule for whom a player dials and when, so that no stampede feeds itself |
| [Crowds](crowds.md) | Proxies and an edge at ten times their limit, an outage of everything, and a victim's cost |
| [Sick nodes](sick-nodes.md) | One score for each node, from its own stalls, crashes and held packets |
| [A machine's budget](machine-budget.md) | The director counts the newcomers that fit on cores which nodes share |
| [One account of processor time](processor-account.md) | Partly built: a node books against the time that it is given |

## Zones and many nodes

| Decision | Outcome |
|---|---|
| [Routes over zones](zone-routes.md) | The director names each band's heir in another zone, and a zone's listed students are an audience of their own |
| [A reserve for a zone](zone-reserve.md) | A cluster admits what it was built to carry without its largest zone, and a loss spends the reserve |
| [Severed zones](severed-zones.md) | Edges witness for each other in place of the director. It replaces part of stranded edges |
| [Refusals with room](refusals-with-room.md) | A player asks again where it was declined, a stall is no shortage, and companions keep their own zones' routes |
| [Near sources](near-sources.md) | Deadlines follow the round trip, an edge takes its own zone first, and caches share lectures out |
| [Sleeping links](sleeping-links.md) | A link with no stream does not beat |
| [Watching a folder](watching-a-folder.md) | A few edges check a large media folder for all nodes |
| [The control link at 1,000 nodes](control-at-scale.md) | Saves are gathered for each shard, and members work only when the members change |

## The position store

| Decision | Outcome |
|---|---|
| [No leader](leaderless-store.md) | Two of three replicas, the newest record wins, and each start takes a random incarnation |
| [Five replicas](five-replicas.md) | Whom a replica copies, growing from three, and the check of the files |
| [Late claims](late-claims.md) | Viewings were ordered by their admission. **Replaced** by [tickets](ownership.md) |
| [Ownership](ownership.md) | A ticket gives the position to the device that is playing, and every save must carry one. **Replaced** in part by [kept places](kept-places.md) |
| [Kept places](kept-places.md) | A record is a list of up to four places under a revision. Lines and tombstones lose saves. **Replaced** by [rows](rows.md) |
| [Rows](rows.md) | A viewing writes only its own row, in one write, and what to offer is decided on reading. **Replaced** in part by [edges that decide](edges-decide.md) |
| [Edges decide](edges-decide.md) | Replicas only merge, and whatever needs other rows is decided once, from a quorum's read. [Some tests changed](changed-tests-places.md) |
| [Catching up](store-catch-up.md) | Follow the peers' logs. Comparing everything, the first design, stays for new disks and the hourly repair |
| [Damaged replicas](damaged-replicas.md) | Copy all that the files still show into a new database, then catch up |
| [Layout changes](store-layout-changes.md) | The command copies keys like any client, and Paxos numbers the layouts |
| [A store's identity](store-identity.md) | The founder draws it at random, and edges change only to a store with a quorum in every shard |
| [The cost of a write](store-writes.md) | A hash table before RocksDB, gathered syncs, and a short queue |
| [Erasure](erasure.md) | One record under a hash of the id outranks all that the student had |
| [The ledger](erasure-ledger.md) | An erasure outlives the store, and a restore keeps what is there |
| [Migration](migration.md) | Old values are upgraded as they are read, and the store refuses other versions |
| [Gathered saves](gathered-saves.md) | Routine saves leave four times a second. The times of a start, a backup and a restore |
| [The store's roofline](store-roofline.md) | Writes are sorted only when read, and first saves share a sync |
| [Coroutines](store-coroutines.md) | The store's commands and catch-up without state machines |
| [Stored rows](stored-rows.md) | Old places are read as rows, behind a format gate |
| [Places that came back](renewals-and-turns.md) | A mark goes by a date that no lagging replica raises, and a place that is pushed out stays the first to give way. **Replaced** by [edges that decide](edges-decide.md) |
| [A cheaper store](a-cheaper-store.md) | Larger memtables, as compactions were a quarter of a replica's time |
| [Checking rows](rows-checked.md) | Two models and 100,000 races, and what they found |
| [Changed tests of the operator's tools](changed-tests-tools.md) | A second reading, and what was made strict again |
| [Judging places by what clients see](strict-judges.md) | One judge for races and storms, which no fault excuses, and a model of the new rule |
| [The operator begins](the-operator-begins.md) | No empty disk or folder founds a store or a library by itself |

## The players

| Decision | Outcome |
|---|---|
| [One sitting](one-sitting.md) | Both ways of playing save through one piece of code. [Some tests changed](changed-tests-players.md) |
| [The screen](player.md) | Show a frame one period after the last, or when the socket makes it due |
| [Browser playback](browser-playback.md) | WebCodecs with our own clock, as Media Source Extensions stall at the start |
| [Sound and decoders](sound-and-decoders.md) | An audio clock for every browser, and decoders that hold pictures back |
| [Two players](two-players.md) | Two implementations share their times, scenarios and judge. Holding back a doubted edge's frames is **replaced** in [too many frames](too-many-frames.md) |
| [The web player under failures](browser-failures.md) | Seeded faults in virtual time, and the fixes that they led to |
| [The cushion](cushion.md) | Four times the worst recent delay, won from a wait, a slow screen and a fast stream |
| [Choosing a rendition](choosing-renditions.md) | Each key frame's lateness measures the link |
| [The other place](other-place.md) | Play always plays, and every kept place is offered. Why the rules of consent went |
| [Paused pictures](paused-pictures.md) | A second connection fetches the sharpest frame, and a clean link steps up in 2 to 4 s |
| [Waiting pages](waiting-pages.md) | A page offers Play at the release by a timer, and asks nothing then |
| [Beside hls.js](links.md) | Quicker starts on poor links, slower seeks on good ones, and more freezes on `mobile`. 0.5.0 freezes more than 0.4.0 on `weak`, and takes more streams |

## Lectures and the library

| Decision | Outcome |
|---|---|
| [Ingest's checks](ingest-checks.md) | FFmpeg converts, and the result is compared with the input |
| [Cuts and zeros](ingest-framing.md) | A container's own parts show them. A search for zeros raised false alarms |
| [Key frames](key-frames.md) | One every 2 s, with a lead-in for starts between them |
| [Publishing in pieces](publishing-in-pieces.md) | Pieces of 20 s, proved at their seams and shared by studios. Quicker presets cost too many bytes |
| [Renditions](renditions.md) | Up to four sizes, each stored only if it earns its streams |
| [Edits, lists and search](catalogue.md) | Files never change, the description names them, and samples of its bytes identify a recording |
| [A bucket and a cache](bucket-and-cache.md) | Chunks of 512 KiB, fetched with libcurl. Listing the bucket at each change is **replaced** by [a log](bucket-changes.md) |
| [Knowing the cluster's library](the-clusters-library.md) | A library has a random number, and a writer asks the cluster for it first |
| [Deleting needs proof](deleting-needs-proof.md) | A sweep notes when it first saw each thing, and waits by [a paced clock](paced-clock.md), which believes a jump only once it has lasted |
| [Changes in a bucket](bucket-changes.md) | Name a change before making it, read it back, and start from a summary |
| [The order of edits](order-of-edits.md) | Each change is one conditional write of a numbered edition, which the cluster spreads |
| [The studio](studio.md) | Trims as replacements, uploads in parts, and confined conversion |
| [Searching captions](caption-search.md) | SQLite on each edge, filled for the courses that are searched |
| [Downloads](downloads.md) | FFmpeg muxes once, its files are stored without the pictures, and edges put those back |
| [Viewings](viewings.md) | Who reports what was watched, where it is kept, and what that costs |
| [A bucket's troubles](bucket-troubles.md) | Writes are proved, and slowness costs only time |
| [Pictures and edits](pictures-and-edits.md) | Ingest follows pictures that change, and edit lists |

## Speed

| Decision | Outcome |
|---|---|
| [The transport](transport.md) | Asio for readiness, with our own WebSocket framing: a fifth of Beast's memory with TLS |
| [io_uring](io-uring.md) | epoll stays, as io_uring gained 9% at best |
| [Wake-ups](wake-ups.md) | An edge gathers work for 2 ms, and grows its table of open files once |
| [Lone streams](lone-streams.md) | Our own TLS records, mimalloc, ISA-L's checksum and prefetching |
| [Edge threads](edge-threads.md) | One deciding thread and several socket threads, on two to four cores |
| [TLS handshakes](tls-handshakes.md) | X25519 first, on threads that give way. No resumption across edges, as browsers would not use it |
| [First frames](first-frames.md) | Where their time goes at full size, and a successor that did not read |
| [Less work for a message](less-work-for-a-message.md) | Memory is fetched while the cipher works, and a busy loop looks at its sockets itself. Longer turns gained nothing |
| [Stored video](stored-video.md) | Frames pass by reference, in long runs, with few wake-ups |
| [Greetings](greetings.md) | No other TLS library pays. An overloaded edge greets the newest first |
| [Resting servers](resting-servers.md) | A stream server with little to send works every 120 ms |
| [A cheaper night](a-cheaper-night.md) | Longer turns, shared syncs for newcomers, and long messages through a chase |
| [Half the cost](half-the-cost.md) | Over a whole night the cluster took 0.81 to 0.82 of 0.6.0's time, where the aim was 0.55 |
| [Where the time goes](where-the-time-goes.md) | A whole night by phase and role, beside its limit |
| [Full writes](full-writes.md) | A stream server fills the kernel's large packets. Longer runs, turns and messages gained little |
| [Large catalogues](large-catalogues.md) | Search forms are kept for each word. A parallel start gained nothing |

## Security and operations

| Decision | Outcome |
|---|---|
| [Tokens and the launch](tokens-and-launch.md) | A token must state its permission, and a launch keeps its state in a cookie |
| [One-time links](one-time-links.md) | Links open once, a cookie names the latest student, and sign-ins can be ended |
| [Issuers](issuers.md) | The store records the first course platform, which keeps the plain ids |
| [Links between nodes](links-between-nodes.md) | TLS under a key from the cluster secret, with no certificates |
| [One host name](one-host-name.md) | A path for each edge, behind nginx or HAProxy |
| [The dashboard](dashboard.md) | Only a recent report counts in anything's favour |
| [True messages](true-messages.md) | A refusal names its cause, and an edge asks for itself through the proxy |
| [The package](package.md) | Its units are tested under a real systemd, in QEMU |
| [Closed by default](closed-by-default.md) | Links are tokens of their own kind, and open settings must be asked for |

## Checking and measuring

| Decision | Outcome |
|---|---|
| [Judging promises](checking.md) | Judge online as if nothing fails, and excuse only by the harness's own faults |
| [The simulated cluster](simulation.md) | Production code under seeded faults, and the bugs that it found |
| [The independent check](independent-check.md) | A second judge, written apart from the first, with all of its runs |
| [The last check of 0.5.0](last-check-0.5.0.md) | The whole audit, zones, 20,000 seeds, the upgrade and the package, with every failure |
| [The last check of 0.7.0](last-check-0.7.0.md) | What held and what failed, in [a record of clients](promises-checked.md), [the testers' scripts](scripts-checked.md), [the audit](audit-checked.md) with [its changed checks](changed-tests-audit.md), and [an upgrade and new seeds](upgrade-and-seeds-checked.md) |
| [The last check of 0.6.0](last-check.md) | The testers' scripts, the audit and an upgrade, on a busy machine |
| [The last seeds](last-seeds.md) | 15,000 new seeds, of which two failed |
| [Changed tests](changed-tests.md) | A verdict on each test and promise that the bug fixes changed |
| [Changed tests in 0.5.0](changed-tests-0.5.0.md) | The same for kept places, five replicas and ordered edits |
| [Tests made strict again](tests-made-strict-again.md) | What became of the tests that had been made easier |
| [A check of saves](independent-check-of-saves.md) | A second client and judge, on real processes under faults |
| [The load generator](load-generator.md) | It checks every frame, and measures its own lag with a message to itself |
| [Cheaper players](cheap-players.md) | Connections stay in an `epoll` set of their own, and memory is fetched early |
| [Local clusters](local-clusters.md) | `convoy bench` sizes its cluster from the trace, and claims its ports in blocks |
| [Judging a run](judging-a-run.md) | A bare probe of numbered datagrams says which violations a machine's stall explains |
| [CI's budget](ci-budget.md) | The sanitized tests share the fuzzers' build, and a quick check follows the build's graph |
| [The end of a run](the-end-of-a-run.md) | Stopping a crowd within 1.5 s overloaded the machine, so stops are spread |
| [Tests that failed by chance](failures-by-chance.md) | What made each fail, and its margin now |
| Tests that changed with [rows](changed-tests-core.md) | And with [stored data](changed-tests-data.md), [the players](changed-tests-players.md), [the models](changed-tests-proof.md), [founding](changed-tests-founding.md), [closed defaults](changed-tests-doors.md), [ingest](changed-tests-ingest.md), [sick nodes](changed-tests-sick.md), [going back](changed-tests-wrong-answers.md), [long messages in simulations](changed-tests-sims.md) and [renewals](changed-tests-answers.md) |
| [A second reading of those](second-reading-of-tests.md) | Which are weaker, and what they lost |
| Independent trials of [rows](testing-rows.md) and of [libraries, links and ingest](testing-doors.md) | Eleven bugs, of which eight were mended |
| [An independent trial of publishing in pieces](testing-publishing.md) | No wrong or lost lecture, and two ways to reuse an id |
| [A test that changed with a mended seed](changed-tests-seeds.md) | An expected failure must now pass |
| [An independent trial of long messages and memory](testing-long-messages.md) | No wrong frame, as many violations as before on lossy networks, and two bugs that each showed once |

## Runs, oldest first

| Record | Outcome |
|---|---|
| [The baseline](baseline.md) | The first whole system, against which 0.2.0 halved the edges' processor time |
| [Getting to 90,000](full-size.md) | Writes, routes and the edge's own caution were the bottlenecks |
| [Failures on separate machines](separate-machines.md) | Power loss on every machine lost no acknowledged position |
| [Release night](release-night.md) | 0.3.0's runs with TLS and a lossy tenth. None at full size kept the rate promise |
| [A calm release night](calm-release-night.md) | Seven full-size runs with the new capacity and spreading. A premiere passed, and no night did |
| [Release night on one machine](one-machine-night.md) | Two runs of three with 53,400 viewers had no violation |
| [Towards the full night](towards-the-full-night.md) | Shortened nights at a scale of 1, beside 0.4.0 |
| [Zones on separate machines](zones-on-separate-machines.md) | A zone's cut and the national night, which both failed |
| [A run that needs nobody present](planned-faults.md) | Hosts agree on a fault's victim among themselves, and the report names the machine at fault |
| [Release night on the fewest machines](a-night-on-few-machines.md) | A network's limit in packets, measured stalls replayed, and a night beside 0.6.0, in which both failed |
| [Release night on half-idle networks](a-night-on-half-idle-networks.md) | On 95 machines it failed with 38% of 0.6.0's rate violations, where hosts took a third of a machine |
| [`national` on one machine](national-on-one-machine.md) | The scales that 32 cores carry, and a zone's loss in the rush |
| [Counting named durations](named-durations.md) | How they are counted, and that 240 is missed |
| [Earlier figures](earlier-figures.md) | The full tables of runs that the manual gives in brief |
| [Zones on one machine](zones-on-one-machine.md) | A namespace for each zone, and every run with a zone's failure |
