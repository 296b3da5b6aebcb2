# Half the cost: what was reached

**The aim was missed.** Over [a whole night](#whole-nights) the cluster takes 0.81 to 0.82 of 0.6.0's processor time, where the aim was 0.55. While viewers arrive it takes 0.84 to 0.91.
`national` [does not fit](national-on-one-machine.md) on 32 cores. The shortened nights came first.

## Method

0.6.0 (`519de405`) and `4a834f23` ran in turn on one virtual machine of 32 AMD EPYC cores that ran nothing else, with TLS and frames of 128 bytes. The seeds were fixed beforehand, and every run is below.

The trace is release night at full scale, shortened to 200 s. The first 300 s of arrivals come in 100 s, the rush follows, and each student keeps their own pace. About 78,000 students come, and 61,000 play at the end.

```sh
{ echo time,student,action,lecture,value
  convoy workload release-night --seed 6711 --until 720 | awk -F, -v OFS=, '
    NR > 1 { if (!($2 in shift)) shift[$2] = $1 < 300 ? $1 * 2 / 3 : 200
             t = $1 - shift[$2]; if (t < 200) { $1 = sprintf("%.4f", t); print } }' | sort -t, -s -k1,1g; } > short.csv
scripts/own-network convoy bench --trace short.csv --tls --from 100 --until 200 --json \
  --fault 140:kill:stream --fault 160:kill:store --fault 180:freeze:edge
```

**This measures a night's dearest part.** No viewer has watched for more than 200 s, so few streams have merged and all handshakes fall into a short time.

Messages are the edges' `messages_sent` up to about 174 s, read with `convoy stats`. They include beats and the answers to saves. Messages of frames were not recorded apart.

## The runs

Each version sized its own cluster: 27 edges for 0.6.0, and 18 now. Both had 17 stream servers, five replicas and ten processes of players.

| Seed | 6711 | | 6712 | | 6713 | |
|---|---|---|---|---|---|---|
| Version | 0.6.0 | New | 0.6.0 | New | 0.6.0 | New |
| Core-seconds that the host took | 2 | 1 | 2 | 2 | 16 | **935** |
| The most of any 10 s | 0.06% | 0.03% | 0.06% | 0.07% | 1.6% | **33%** |
| Rate and start violations | 0 | 0 | 0 | 0 | 0 | **83,569, 399** |
| Refusals | 0 | 0 | 0 | 0 | 0 | **82** |
| Processor-seconds: edges | 1,518 | 1,262 | 1,476 | 1,325 | 1,581 | 1,726 |
| Store | 192 | 155 | 186 | 163 | 197 | 183 |
| Stream servers | 113 | 109 | 106 | 115 | 112 | 152 |
| The cluster, with director and etcd | 1,830 | 1,533 | 1,775 | 1,610 | 1,897 | 2,069 |
| Players | 1,288 | 966 | 1,259 | 1,016 | 1,347 | 1,284 |
| µs a viewer-second, in all | 334 | 267 | 324 | 280 | 347 | 359 |
| Busy cores in the busiest 10 s | 21.4 | 18.5 | 21.7 | 19.9 | 24.0 | 21.8 |
| Messages a viewer-second | 6.92 | 6.28 | 6.94 | 6.26 | 6.97 | 5.81 |
| Streams per playing viewer from 100 s | 73.9% | 73.3% | 73.8% | 73.1% | 73.3% | 76.5% |
| The same on the new lecture | 21.5% | 20.7% | 21.7% | 20.9% | 21.2% | 27.1% |
| First frame, ms: median, p99.9, maximum | 11, 25, 173 | 17, 34, 187 | 11, 26, 170 | 17, 34, 186 | 12, 54, 225 | 21, 721, 1,809 |
| Victims | 6,756 | 8,474 | 6,895 | 8,387 | 7,026 | 9,015 |
| Their recovery, ms: median, maximum | 362, 1,305 | 934, 1,507 | 356, 1,299 | 934, 1,394 | 350, 1,281 | 1,073, 2,579 |

No run had a violation of order or resuming. **The last run failed**, while the host took up to a third of the machine, [as nights do](bugs/stolen-time-breaks-promises.md).
Its edges logged 398 stalls, and its refusals were 69 `edge_full` and 13 `draining`. It was not repeated. 0.6.0 met no such host, so the pair does not tell which version bears one better.

## Beside the aims

| New over 0.6.0 | 6711 | 6712 | 6713, disturbed | Aim | |
|---|---|---|---|---|---|
| The cluster | 0.84 | 0.91 | 1.09 | 0.55 | **Missed** |
| Edges, store, stream servers | 0.83, 0.81, 0.96 | 0.90, 0.88, 1.08 | 1.09, 0.93, 1.36 | | |
| Players | 0.75 | 0.81 | 0.95 | | |
| The whole run | 0.80 | 0.87 | 1.03 | 0.5 | **Missed** |
| Streams, in points | −0.6 | −0.6 | +3.2 | At most +1 | Met on the quiet host |
| First frame at p99.9, ms | 34 | 34 | 721 | Under 50 | Met on the quiet host |

- **Three messages of frames a second: missed in this stretch.** Of the 6.3 messages, [about 0.6](fewer-beats.md) are probably not frames.
- **Promise 5 was not judged**, as 200 s hold no steady window.
- **The whole of `national` [collapsed](bugs/national-collapses-on-one-machine.md).** A scale of 0.6 was not run. [One of 0.3 passed](national-on-one-machine.md) later.
- **Two things got slower.** The median first frame went from 11 to 17 ms, of which the players' later reading explains about 3. The median recovery went from 0.36 to 0.93 s.
  A fuller edge has more victims, so the median may now be one of the frozen edge's. We did not trace either.

## What stands in the way

Young viewers still get nine tenths of the messages that they did, and the cluster's cost fell by little more than that. Edges and players are still 89% of the whole.
[A profile](where-the-time-goes.md#the-national-night) has 45% in the kernel and no function above 5%, so no single repair of the code will halve it.
The next step is to count the messages of a stream's first minutes by their cause.

## Whole nights

Each is release night at full scale for 845 s, on such a machine, with the three faults at 600, 620 and 640 s. The seeds were fixed beforehand.
The runs of 8401 and 8402 shared one machine, in the order new, 0.6.0, new. The pair of 8303 ran earlier, on another.

```sh
SEED=8401 UNTIL=845 scripts/own-network benchmarks/night/run.sh build/convoy 1
```

**All five passed, with no violation and no refusal.** That is two runs of `8b048f88`, and not three: the seed 8403, and 0.6.0's run of 8402, were left out for want of time.

| Seed | 8303 | | 8401 | | 8402 |
|---|---|---|---|---|---|
| Version | 0.6.0 | `5d30f335` | 0.6.0 | `8b048f88` | `8b048f88` |
| The most that the host took of any 10 s | At most 0.17% | At most 0.17% | 0.12% | 0.32% | **23%** |
| Core-seconds that it took | | | 7 | 9 | 1,059 |
| Edges, beside 17 stream servers | | | 31 | 20 | 20 |
| Processor-seconds: edges | | | 5,383 | 4,319 | 4,952 |
| Store | | | 684 | 593 | 651 |
| Stream servers | | | 383 | 308 | 347 |
| The cluster, with director and etcd | 6,113 | 5,002 | 6,481 | 5,247 | 5,979 |
| Players | 3,985 | 2,817 | 4,284 | 2,977 | 3,414 |
| Busy cores: mean, and in the busiest 10 s | | | 12.3, 16.4 | 9.7, 12.7 | 11.0, 14.9 |
| Messages of frames a viewer-second, from 300 s | | 3.98 | | 3.99 | 4.01 |
| Streams per playing viewer from 300 s | 54.4% | 53.8% | 54.2% | 53.6% | 53.5% |
| The same on the new lecture | | | 6.2% | 6.1% | 6.3% |
| Promise 5: steady windows, and the worst one's share of its bound | | | 79, 0.71 | 86, 0.72 | 100, 0.71 |
| First frame at p99.9, ms | 23 | 32 | 25 | 33 | **63** |
| Its median and maximum | | | 8, 174 | 12, 188 | 14, 237 |
| Save at p99.9, ms | 606 | 709 | 606 | 709 | 713 |
| Victims | | | 7,265 | 8,443 | 8,357 |
| Their median recovery, ms | | | 373 | 942 | 930 |
| The slowest | 1,268 | 1,393 | 1,280 | 1,412 | 1,389 |

An empty cell was not kept, or is not in 0.6.0's report. In the last three runs about 100,400 students came, 67,600 played at the end, and 1.2 billion frames were checked.

| New over 0.6.0 | 8303 | 8401 | Aim | |
|---|---|---|---|---|
| The cluster | 0.82 | 0.81 | 0.55 | **Missed** |
| Players | 0.71 | 0.69 | | |
| The whole run | 0.77 | 0.76 | 0.5 | **Missed** |
| Messages of frames a viewer-second | 3.98 | 3.99 | At most 3 | **Missed** |
| Streams, in points | −0.6 | −0.7 | At most +1 | Met |
| First frame at p99.9, ms | 32 | 33 | Under 50 | Met on the quiet host. **Missed** in 8402 |

- **The gain has a price.** First frames take 8 ms longer at p99.9, saves 100 ms, and the slowest recovery 130 ms.
- **The median recovery is that of another fault.** In 8401 the stream server's victims went on within 0.42 s in 0.6.0 and 0.48 s now. With fewer edges, the frozen one had 4,312 victims in place of 3,028, which makes them the majority.
- **The host's load shows as Convoy's cost.** 8402 took 14% more processor time than 8401 for the same work, while the host took 3.8% of the machine. So only the quiet pairs give a ratio.
