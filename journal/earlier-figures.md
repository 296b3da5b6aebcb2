# Earlier figures

The manual had grown to 41,800 words, partly with tables of single runs. It now keeps the figures that an operator plans by.
These are the full tables as they stood before 0.5.0 was finished. They are not kept up to date.

## Overload

`sudo benchmarks/overload/run.py --tls --seed 4242 ROW...` starts real nodes, and lets demand climb to three times their limit. Links
are 200 Mbit/s. *Admitted* is a share of what the nodes can hold, less the reserve. These ran before 0.5.0, on four to six cores of a busy AMD EPYC virtual machine.

| Row | Runs | Admitted | Result |
|---|---|---|---|
| `edge-processor --limit 2500`, 200 newcomers a second | 3 | 69–84% | No playing viewer noticed. **Missed** in one run: 50 refusals took over 500 ms |
| `stream-link-kill`, `slots-kill-edge` | 2 each | 85%, 100% | No violation. Victims went on within 0.9 s |
| `edge-link-halved` | 1 | | Settled in 4.7 s with nobody let go, after 301 rate violations |
| `edge-core-halved --limit 2500` | 3 | 76–85% | Settled in 2.0, 2.3 and **17 s**. Thousands of rate violations, up to 33 of start, none of resume |
| `edge-link-hiccup`, `stream-link-hiccup`: 60% for 2 s | 1 each | | Nobody was let go. 209 and 56 rate violations |

## The audit: method

Times are from one run of [the audit](../tests/audit/README.md) at `e8b29033`, with `--scale 0.6 --seed 61873`. Each scenario had 6 of a busy machine's 32 virtual
AMD EPYC cores. About 2,400 viewers, with steady arrivals, use 85% of 600 slots. A fault hits
440 to 1,570. A time is the slowest victim's, from the fault to their next frame on the screen. The limit is 3 s. The aims
are 1 s for a stream server and 1.5 s for an edge, and bold marks a miss. [Scale](../docs/scale.md) has recoveries on separate machines.

**0.4.0 kept 37 of 40 scenarios**, with no wrong frame or lost position. Its players had no [standbys](../docs/failures.md#standbys). This release has run only in part, and [sometimes fails `letting-go`](../docs/known-issues.md). [The journal](independent-check.md) has every run.

## The audit: stream servers and edges

| Failure | Seconds | With TLS | What to do |
|---|---|---|---|
| A stream server is killed, or a tenth of them | No stall | | Restart it. Its slots are missing meanwhile, so new plays may be refused |
| It freezes, is cut off, or cannot send | 0.84 to 0.88 | | Nothing if it comes back: it drops its old streams |
| It cannot receive. Its frames flow for the first 0.8 s | No stall, and **1.17** at the socket | | The same |
| One dies and its successor freezes | 0.84 | | Restart them |
| 30% die, so capacity is gone | **1.08** | | Restart them. Those who are left out are told so, and retry |
| An edge is killed | 0.33 to 0.41 | 0.85 | Restart it. [Keep room](../docs/operations.md#installing-a-cluster) on the other edges |
| It freezes | 1.11 to 1.19 | **1.69** | The same |
| It is cut off, or cannot send or receive | 1.12 to 1.43 | **1.67 to 2.47** | The same |
| Its successor dies 100 ms later | 0.47 | | The same |
| Either stalls for up to 600 ms | Nobody moves | | Nothing |

A stream server's victims keep their connections, and the frames that their edge holds leave on schedule. A fault's victims use at most 1.2 times
the streams that they had before. When no edge has room for a whole merged audience, each further edge needs a stream for it.

## The audit: the store and the control plane

| Failure | Cost | What to do |
|---|---|---|
| A replica is killed, frozen or cut off, fills its disk, or returns with an empty or old one | No position lost or read stale. The slowest save took 0.06 s | Bring it back or [replace it](../docs/store.md#replacing-a-replica) before more fail |
| Most replicas of a shard are down: three of five, or two of three | Playback goes on. No save is acknowledged, and "continue" is refused | Start the replicas |
| A stream server or an edge fails as well | Its viewers wait **1.06 s** or 0.44 s. Those who run out of video go back to an acknowledged position, or to frame 0 if they began in the outage. The web player offers a way back | The same |
| An edge is cut off from a quorum that other edges reach | It [is drained](../docs/store.md#an-edge-that-cannot-reach-the-store). That begins after 2 s. A stream server's death meanwhile stalled no screen | Mend the network. The edge returns unaided |
| The director and etcd are gone, or return with old data | Playback goes on. An edge's failure costs at most 0.41 s. A node that is stopped meanwhile cannot drain, so its viewers fail over when it exits. A restarted edge goes by the map on its disk after 4 s. One with no such map refuses everyone | Start them |
| A member of etcd has lost its disk | That member does not start. Viewers do not notice | Stop all three, empty their data folders and start them. A node that was down meanwhile may need its last `drain` or `undrain` again |
| Power loss on every machine | Playback stops. [No acknowledged position was lost](separate-machines.md) in four cuts | Start them in any order. |
| Wall clocks jump by hours or days | No violation. | Set them right, as tokens expire by the clock |

## The audit: overload and awkward clients

[Admission](#overload) has the figures for a processor or a link that runs short or is halved, also with a
failure on top.

| Event | Cost | What to do |
|---|---|---|
| Demand at twice the slots, while the class pauses, resumes and seeks | Refusals take at most 0.12 s, and playing streams keep their rate | Add stream servers |
| 820 viewers play from memory, while newcomers ask for every slot | No screen stalls: [their slots are kept](../docs/admission.md#the-reserve) | Nothing |
| 20,000 students play one lecture, pause, resume and seek, each within 3 s, with almost no slot free | First frames take at most 0.26 s, and refusals 0.12 s. All but 4 of 12,000 played within about 30 s | Add stream servers before a release |
| A client stops reading, floods seeks or falls silent | It is detached, refused or closed. Nobody else notices, and no edge grows by over 16 MiB | Nothing |

## The audit at 338fd5d5

The manual gave these until [the audit was next run as a whole](audit-checked.md). They are from `--scale 0.6 --seed 70735` on four cores, with about 2,400 viewers. Refusals at twice the slots took at most 0.12 s.

| Failure | Seconds | With TLS |
|---|---|---|
| A stream server is killed, or a tenth of them | No stall | |
| It freezes or is cut off | Up to 0.90 | |
| 30% die. Those who are left out are told so, and retry | 1.00 | |
| An edge is killed | 0.30 to 0.49 | 0.67 |
| It freezes | 1.26 to 1.31 | 1.30 |
| It is cut off, or cannot send or receive | 1.27 to 1.56 | 1.49 to 2.16 |

## Where the promises broke

These are [known issues](../docs/known-issues.md), which nothing excuses. None has given a wrong frame or lost a position.

| Limit | Seen | What to do |
|---|---|---|
| A core or a link shrinks under playing viewers, or a link is slower than stated | Everyone on that node may lose the rate promise until it has shed. [Admission](../docs/admission.md#limits) has the cases | Give each node cores of its own, and set `link_mbit_s` |
| Newcomers come at over 200 a second for each edge core | Answers are late, also for victims. Playing viewers are not affected | Add edges |
| With TLS, victims with no standby need spare cores | On one core, 3,000 handshakes take [about 3 s or more](../docs/viewer-cost.md#a-burst-of-connections) | Leave cores free, and prefer a P-256 certificate |
| Several failures in one viewer's path add up | A rare [simulated](../docs/simulation.md#what-it-cannot-show) recovery or save is a little late | Nothing |
| An edge fails between `admitted` and the first frame | The start can be late if the connection was new, a handshake takes over about 160 ms, and the frame is large | Nothing |

## The rate budget

The [rate promise](../docs/promises.md#rate) lets any 10 s be 12 frames off, or 480 ms, in each direction. Steering,
*batches* and delays all spend that, and the two directions differ.

**A delay leaves too few frames** in the 10 s that end with it, and nothing can mend that. So a slow stream keeps a
standing margin of 265 ms, for a delay of 250 ms and a little jitter, and slowing and batching share the 2.2% that is left.

**A delay puts too many frames** into the 10 s that start with the late ones, which leaves time to act. The player
[reports them](../docs/protocol.md#late-frames), and 10 s later a *brake* holds back that viewer alone for a moment. So a fast stream needs a margin of only 20 ms and its viewers' longest round trip, by which their frames could suddenly come sooner.
Behind a proxy the edge cannot measure that.
A burst of over 920 ms of video is past mending, and a brake would only repeat its gap.

`Budget` computes each stream's limits, and `edge.steering_percent` can lower them. At normal speed:

| The stream's viewers | Fastest | Slowest | Frames a message | Delay covered |
|---|---|---|---|---|
| Are on clean paths | +4.5% | −2.2% | 5, or [9 of light video](../docs/merging.md#send-ahead) at +1% or more | 265 ms |
| One has had two delays of 50 ms within 40 s | +4.5% | −1.2% | 4 | 360 ms |
| One has a round trip of 100 ms, which may hide a queue that ends at once | +3.6%, and less for a longer one | As above | As above | As above |
| One is held back by over 360 ms, or does not report | +2.1% | As above | 5 at most | As above |

| Event | What it takes from the budget |
|---|---|
| A merge, or a lost stream server that is replaced within 500 ms | Nothing. The schedule and the brakes go on |
| A handover | Nothing on the slow side. The stream is not steered round it, and the new edge starts early, braked by the player's last 10 s |
| A delay between a stream server and an edge | Nothing up to 480 ms, as the server sends 520 ms ahead |
| 250 ms in which that link loses every packet | Up to 260 ms, as TCP stays silent for up to 780 ms |
| A stall of the edge | Its length. Past 300 ms the edge moves the schedule, and does not catch up |

**The budget covers** one delay of up to 250 ms in any 10 s, or a lost packet on a nearby path, and its repair too [where the kernel allows](../docs/networks.md).
**It does not cover** a loss on top of an outage, or a link too slow for the video. Across an outage of over 500 ms
only the player's *cushion* can keep the screen going. [Networks](../docs/networks.md) has the measurements.

Viewers' sockets use Reno, because BBR spaces packets out and pauses every 10 s. Behind a [proxy](../docs/proxy.md), the proxy's choice counts.
Links between nodes use BBR (`tcp_bbr`, which the package loads), because Reno and Cubic slow down at a loss of 1%.

## The web player beside hls.js

On a poor link the player starts and seeks sooner than hls.js, at 85 to 99% of its bit rate. hls.js seeks sooner on a good link, and freezes less on `mobile`.

| Link | Player | Time frozen | Mean kbit/s on screen | Start: median, longest | Far seek: median, longest | Starts and seeks within 500 ms |
|---|---|---|---|---|---|---|
| `fibre` | **Convoy** | 0 | 950 | 0.29 s, 0.39 s | 0.30 s, 0.38 s | 45 of 45 |
| | hls.js | 0 | 963 | 0.28 s, 0.52 s | 0.09 s, 0.27 s | 44 of 45 |
| `wifi` | **Convoy** | 0 | 910 | 0.43 s, 0.44 s | 0.43 s, 0.44 s | 45 of 45 |
| | hls.js | 0.007% | 962 | 0.40 s, 0.60 s | 0.18 s, 0.35 s | 41 of 45 |
| `mobile` | **Convoy** | 0.24% | 816 | 0.43 s, 0.44 s | 0.44 s, 1.51 s | 35 of 45 |
| | hls.js | 0.07% | 960 | 0.84 s, 1.36 s | 0.73 s, 1.29 s | 0 of 45 |
| `weak` | **Convoy** | 0.035% | 488 | 0.50 s, 0.92 s | 0.81 s, 1.07 s | 20 of 45 |
| | hls.js | 0.69% | 514 | 2.58 s, 2.94 s | 1.61 s, 2.57 s | 0 of 45 |

On `wifi`, a killed edge froze the picture in 1 of 18 cases, for 0.32 s, and a frozen edge in all 18, for 0.27 to 0.70 s.

```sh
benchmarks/links/run.sh                 # about 25 minutes on 32 AMD EPYC cores
```

These are 0.3.0's figures. Each row is 15 sittings in Chromium on an [emulated link](../docs/networks.md) with TLS, each a start and two far seeks
54 s apart. A *freeze* is over 150 ms between pictures. The renditions have 247, 513 and 964 kbit/s. hls.js 1.7, with its defaults, gets the same
pictures from nginx over HTTP/2 in 2 s segments. Both pages have connected before the click. Convoy's stream was steered for 69 to 87% of the time.

## Renditions and speeds

Unless the student chooses, the player changes among a lecture's [sizes](../docs/ingest.md#renditions) with no skip, up to the first that fills the picture.

It starts with the smallest, steps up when the link can carry more, and falls back when half of the cushion is spent. On a clean 5 Mbit/s,
650 kbit/s slides are sharp in 2 to 4 s.

Viewers merge only within one rendition and one speed. These are **simulated** streams per playing viewer, with the kbit/s that stream servers send for each
in brackets. Each student keeps one of the three renditions above, and the mixes are assumptions.

| Workload | All in the largest | 70%, 20% and 10% | A third in each |
|---|---|---|---|
| `steady-study` | 3.9% (37) | 6.1% (43) | 6.7% (38) |
| `release-night`, the new lecture | 2.9% (28) | 4.4% (31) | 4.8% (27) |
| `release-night`, the whole cluster | 38.5% (371) | 44.2% (342) | 46.4% (269) |
| `rough`, the whole cluster | 55.7% (537) | 59.4% (468) | 60.7% (353) |

Mixed speeds (2% at 0.75, 58% at 1, 15% each at 1.25 and 1.5, 3% at 1.75, 7% at 2) raise the first three rows to 7.3%, 4.9% and 46.9%.
A faster stream also takes slots in proportion.

```sh
benchmarks/links/renditions.py build/convoy
convoy workload release-night --mixed-speeds | convoy sim --trace - --from 900 --to 3300
```

## Merging with the defaults

| | `steady-brief`, no buffer | `steady-study`, no buffer | `steady-study` | `release-night`, new lecture | `release-night`, cluster | `rough` |
|---|---|---|---|---|---|---|
| **Streams** | **11.4%** | **21.7%** | **4.40%** | **3.26%** | **37.9%** | **56.9%** |
| Floor | 8.31% | 16.0% | 3.67% | 2.68% | 36.8% | 54.6% |
| Last hop | 100% | 100% | 103% | 116% | 106% | 106% |
| Messages a second to a viewer | 10.7 | 20.2 | 4.1 | 4.1 | 3.5 | 4.1 |
| Screen time off nominal speed | 100% | 100% | 1.0% | 0.7% | 1.2% | 2.6% |
| Playing viewers | 19,980 | 14,971 | 15,115 | 14,919 | 67,839 | 13,654 |

In release night's rush (300 to 900 s), buffers are still short. The cluster then needs 53.5%, and the new lecture 5.8%.

The *floor* is the fewest streams that any planner could have steered these viewers onto, even one that knows the future, given the same starts and splits.

## Merging policies

All have the same rate budget and buffers here, and no [send-ahead](../docs/merging.md#send-ahead), so they send 25 messages a second.

| Streams | `brief`, no buffer | `study`, no buffer | `study` | Night, new lecture | Night, cluster | `rough` |
|---|---|---|---|---|---|---|
| `none` | 100.3% | 100.8% | 94.2% | 94.3% | 94.2% | 93.3% |
| `odd-even` | 29.1% | 39.8% | 18.5% | 21.6% | 46.3% | 69.3% |
| `simple` | 16.0% | 30.0% | 6.84% | 5.05% | 40.9% | 61.1% |
| `greedy` | 14.8% | 28.7% | 5.13% | 3.86% | 39.7% | 58.9% |
| `s2` | 11.0% | 21.6% | 3.88% | 2.93% | 37.3% | 56.4% |
| `convoy` | 11.0% | 21.6% | 3.87% | 2.92% | 37.3% | 56.3% |

`snapshot`, `s2` and `convoy` are within 1% of each other, but `convoy` takes shorter steps. With 200,000 viewers on one lecture, it used 2.1% of a core and 0.2 ms at most for a step.
`snapshot` used 3.0% and 8.1 ms (`build/planner_benchmark`, once each).

## What several edges cost

`convoy sim --workload W --edges N --seed 31`, over each [workload's span](../docs/measuring.md#workloads), or 900 to 1,500 s for the steady ones and from 600 s for `rough`.
`release-night` has three seeds and `premiere` six. Nobody is refused. Hours are of playing, and the fullest edge is taken while half of the audience is present.

| Workload, edges | Busy lecture's streams over one edge's | The cluster's | Handovers a viewer-hour | Connections | Fullest edge over the mean |
|---|---|---|---|---|---|
| `release-night`, 32 | +7 to 8% | +0.6% | 0.08 | 3.7 | 1.31 |
| `premiere`, 32 | +27 to 30% | +1.6% | 0.6 to 0.8 | 12 | 1.32 |
| `exam-eve`, 64 | +8% | +0.5% | 0.17 | 9.1 | 1.25 |
| `rough`, 8 | +2% | +0.4% | 0.96 | 14 | 1.48 |
| `steady-study`, 20 | +8% | | 0.7 | | 4.5 |
| `steady-brief`, no buffer, 20 | +1% | | 0.9 | | 4.5 |

The map takes about 2.5 s to act, so a crowd that starts mid-lecture first fills that lecture's owner, as in the steady workloads.

## A million viewers (modelled)

`build/placement_bench` runs the real rules on a modelled release night, whose viewers skip but never pause or merge.
The second column adds `--edges 450 --catalogue 800000 --rush 200000 --party 10`. Each ran once, on a shared virtual machine.

| Viewers, edges | 90,000, 40 | 1,000,000, 450 |
|---|---|---|
| The fullest edge over its capacity, with a mean of 75% | 94% | 99% |
| Skips forwards that miss their owner | 1% | 28% |
| Changes sent to each edge, in the rush and while the catalogue fills | 6 B/s, 32 B/s | 379 B/s, 2.8 KB/s |
| Processor time of the longest decision | 4 ms | 72 ms |

Streams give way first: on many small edges long skips in a busy lecture leave what a route can name.
`build/members_bench` models [the control link of 1,000 nodes](control-at-scale.md).

## The store

`benchmarks/store/run.sh` runs one shard over loopback, here on AMD EPYC cores and one virtual disk. No run lost a position.

The scenario `writes`, with three replicas, 4 million positions, 32 cores and [no gathering](gathered-saves.md#the-limit-before-gathering), acknowledged every save of 300,000 viewers on 30 edges.

The scenarios `catch-up` and `damage`: three replicas, 20 million positions, 90,000 viewers, four cores in all. The times leave out the check of the files.

| Event | Takes |
|---|---|
| 30 s away | 2.0–2.4 s, or 4.7–5.0 s straight after 6 million positions were written at the shard's limit |
| An empty disk | 102 s |
| All start together, straight after that | 15 s |
| A salvage, and its catch-up | 11 s and 26 s |
| `add-shard` with 1.5 million positions | 8 s |

The steps of the scenario `disaster`, with five idle replicas, 4 million positions and six cores in all: a restart takes 2 s, a start with an empty disk 14 s, a backup 7 s and a restore 42 s.

## A bucket's cache

A stream server fetches chunks of 512 KiB, half a minute ahead of each stream. Edges ask the same server for a lecture until that is a quarter above the mean load, so servers share the library out.
Each keeps its chunks in `caches/NAME`, up to `cache_mib`
or four fifths of the disk's room, and drops the one read longest ago. A damaged chunk is fetched again. While the disk fails,
the latest 256 MiB stay in memory. Watch `convoy_cache_bytes` and `convoy_fetched_bytes_total`.

Keep the store near. A start of a lecture that is not cached takes two requests, and is refused if they take over 300 ms.
A retry finds more in the cache. Cached starts took at most 50 ms.

| Delay for each request, ms | 0 | 30 | 60 | 100 | 200 |
|---|---|---|---|---|---|
| First frame, median | 40 | 116 | 180 | 255 | On a retry |
| Slowest | 66 | 165 | 248 | 321 | |
| Refused, of 60 | 0 | 0 | 0 | 9 | 60 |

Nodes start from a summary of all descriptions, read a log of up to 7 kB every 2 s, and list the bucket each hour. With the store 30 ms away,
a start takes 3 s and 4 MB for 10,000 lectures, and 14 s and 44 MB for 100,000.
`tests/library/cold_starts.py` and `large_library.py` measured these once, on a shared AMD EPYC machine. Both take `build/convoy PATH_TO_WEED`, and the second a count.

## A proxy

The proxy decrypts and encrypts every viewer's copy, so plan a core for about 1,200 viewers, and a link that carries what all the edges' do.
Here 300 viewers start one lecture and watch at 1.5 Mbit/s for 90 s, with TLS and three edges, on two AMD EPYC cores in all
(`benchmarks/deployment/run.sh direct`, `nginx` and `haproxy`, three runs each). No promise was broken.

| Way in | Streams in the last 30 s, on average | First frame, median and longest, ms | Edges' CPU seconds | The proxy's |
|---|---|---|---|---|
| Straight to the edges | 1.0–1.4 | 10–12, 14–38 | 9.9–11.4 | |
| nginx 1.22 | 1.1–1.8 | 16–19, 24–55 | 11.0–13.4 | 17.5–21.0 |
| HAProxy 2.6 | 1.2–1.4 | 17–21, 43–145 | 11.2–12.2 | 19.6–21.5 |

Each connection and [standby](../docs/failures.md#standbys) takes two TLS handshakes, so leave the proxy's processors room for a failure.

A browser opens only one WebSocket at a time to an address, so [frozen edges are tried in turn](../docs/protocol.md#whom-to-dial-and-when). A start has time to pass one, and a recovery two successors.

The figures for [poor links](../docs/networks.md) were measured without a proxy.

## Multicast

With 5,000 viewers on a clean link, multicast cuts the edges' bytes to under a quarter. It saves little
processor time, as an edge still receives, paces and encrypts each stream, and now signs it too.

```sh
sudo apt-get install iproute2 jq nftables
sudo FROM=300 TO=360 benchmarks/multicast/run.sh multicast steady-brief 5000 1000          # and unicast
sudo FROM=140 TO=200 benchmarks/multicast/run.sh multicast steady-brief 5000 1000 5        # with loss
sudo FROM=120 TO=160 benchmarks/multicast/run.sh multicast steady-brief 5000 1000 0 140    # with a kill
sudo FROM=110 TO=140 SEED=2 benchmarks/multicast/run.sh multicast steady-brief 5000 1000 0 120
```

Each figure is one run at commit `ca74e0f`, on nine cores of a shared AMD EPYC virtual machine. Three edges send frames of 1,000 bytes, with TLS,
over one virtual link in network namespaces with no way out. So a packet is lost for all players at once.

| | Multicast | Unicast |
|---|---|---|
| Bytes on the link for each viewer-second | **6,129**, or 23% | 26,637 |
| Viewers an edge core | 6,500 | 4,690 |
| Streams for each viewer | 0.21 | 0.29 |
| Violations in 495 viewer-hours | 0 | 1 of `fraction` |
| With 0.5% loss each way: bytes | 9,431 | 27,646 |
| and violations in 270 viewer-hours | 0 | 6 of `rate` |
| The busiest edge killed, twice: the slowest recovery | 1.12 s, 1.18 s | 0.62 s, 1.43 s |
| and violations | 1 of `start` | 0 |

**No run with 20,000 viewers has kept every promise.** On a machine whose host kept its cores waiting, two runs had 243 and 1,098 rate violations where unicast had none,
and some late starts. No frame was wrong. [The journal](multicast.md#measuring-it) has every run.

## Rate violations on emulated networks

Real players use two edges, on two to seven cores of a shared AMD EPYC virtual machine with Linux 7.3. A figure is one run, and adds the socket's violations to the screen's.
`benchmarks/rate/run.sh` has these networks. Frames have 5,000 bytes unless the row says otherwise.

| Network | Viewer-hours | Violations a viewer-hour: 60 ms | 200 ms |
|---|---|---|---|
| A fifth of the links at 42 ms and 0.5% loss, 128-byte frames, counting those viewers | 43 | 0, and 0.05 | 1.1 |
| `wifi` | 23 | 1.0 | 0.9 |
| Paths held for 250 ms every 25 s | 9 | 0 | 0 |

[The journal](rate-budget.md#other-networks-at-030) has more networks, with 0.3.0. A blackout can starve only streams that are opening in a burst.

## On separate machines

Each column below is one run, with TLS and frames of 128 bytes.
The machines are virtual, with three or four AMD EPYC cores. Their speeds can differ twofold, and tunnels take some of their time.

### Release night

Both versions ran in turn on the same 50 machines, of which 20 were edges and 20 generators. The busiest stream server and replica were killed in the rush, and the busiest edge was frozen.

```sh
convoy workload release-night --seed 9812 --until 860 > night.csv
TLS=1 scripts/hosts/bundle.sh hosts night.csv dist/bundle edge.link_mbit_s=1000 stream.link_mbit_s=1000 stream.slots=470
# On each host, beside `host.sh load`:
host.sh plan HOST OUTPUT TIME 600:kill:stream 620:kill:store 640:freeze:edge
scripts/hosts/merge.sh dist/results --from 300
```

| 101,279 students | `cf60423a` | 0.6.0 |
|---|---|---|
| Verdict, and viewers whom explained violations touch | No result, 70% | No result, 62% |
| Refusals | **19** | **19** |
| Rate violations, and those unexplained | **423,915, 19,792** | **317,486, 17,272** |
| Start and resume violations | **825, 2,600** | **434, 2** |
| Wrong frames, in 1.24 billion | 0 | 0 |
| First frame: p99.9, maximum | 1,036 ms, 7,343 ms | 631 ms, 4,084 ms |
| The slowest recovery | **4.06 s** | **3.31 s** |
| Streams per playing viewer: cluster, new lecture | 57.4%, 9.7% | 56.2%, 8.2% |
| Packets a second from edges, for each playing viewer | 7.5 | 8.7 |
| Stalls that the probe saw | 52,628 | 29,287 |
| Time that its host took from the median edge or generator | 17% | 13% |

Both would otherwise have failed. The networks gave way: an edge sent about 25,000 packets a second or more, which is twice what these machines should be given.
The hosts took more in the first run, so the two do not show which version is better. [The journal](a-night-on-few-machines.md) has the layout and the causes.

### In zones

These runs are older, in three zones that are 10, 25 and 40 ms apart. [The journal](zones-on-separate-machines.md) has the layouts, and [earlier releases' runs](calm-release-night.md).

```sh
convoy workload national --seed 9403 > night.csv
TLS=1 scripts/hosts/bundle.sh hosts night.csv dist/bundle edge.link_mbit_s=1000 stream.link_mbit_s=1000 stream.slots=1450
convoy sim --trace night.csv --from 300 --to 900 --zones 3 --students 45,30,25 --edges 100
```

| | `national` | `release-night`, 900 s |
|---|---|---|
| Commit | `14da61da` | `bf2442e1` |
| Machines, and edges among them | 234, 100 | 149, 64 |
| Students measured | 339,183, from 98 of 100 generators | 103,251 |
| Lost | The busiest edge, 12 stream servers, a replica | The largest zone |
| Refusals | **11** | **2** |
| Rate and start violations | **102,134 and 153** | **48,226 and 371** |
| Order, resume and fraction violations | 0, 0, not judged | 0, **9, 3** |
| First frame: p99.9, maximum | 375 ms, 1,613 ms | 578 ms, 1,894 ms |
| The slowest recovery | 1.94 s | 1.97 s |
| Streams per playing viewer: cluster, new lecture | 53.1%, 8.2% (simulated: 53.0%, 7.5%) | 61.4%, 10.7% (61.8%, 9.9%) |

In `national`, 42 machines lost a tenth or more of their time to their hosts. How many violations that explains is not known.
On release night three lost a third or more, and were on the path of 90% of the near players' violations. 1,158 are unexplained.
