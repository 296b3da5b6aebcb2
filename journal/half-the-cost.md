# Half the cost: what was reached

**The aim was missed.** While viewers arrive, the cluster takes 0.84 to 0.91 of 0.6.0's processor time on a quiet host, where the aim was 0.55. `national` does not fit on 32 cores.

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

**This measures a night's dearest part.** No viewer has watched for more than 200 s, so few streams have merged and all handshakes fall into a short time. No whole night was run with the new program, so its ratio over 860 s is not known.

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
- **The whole of `national` [collapsed](bugs/national-collapses-on-one-machine.md).** A scale of 0.6 was not run, so the largest scale that passes is not known.
- **Two things got slower.** The median first frame went from 11 to 17 ms, of which the players' later reading explains about 3. The median recovery went from 0.36 to 0.93 s.
  A fuller edge has more victims, so the median may now be one of the frozen edge's. We did not trace either.

## What stands in the way

Young viewers still get nine tenths of the messages that they did, and the cluster's cost fell by little more than that. Edges and players are still 89% of the whole.
[A profile](where-the-time-goes.md#the-national-night) has 45% in the kernel and no function above 5%, so no single repair of the code will halve it.
The next step is to count the messages of a stream's first minutes by their cause, and to run a whole night beside 0.6.0.
