# One row for each viewing

## The problem

Up to 0.6.0 a record was a list of four places, and a save replaced or pushed out other viewings' places. So each race needed a rule of its own: reservations, notes of replaced places, and tickets that the edge remembered.
Testers found new ways to lose a place three times. The last was four looks of two seconds at search results. The writer had 29 fields and 370 lines, and a first save over another place took four writes.

## The choice

A viewing writes only its own row, and what to offer is decided on reading. [docs/positions.md](../docs/positions.md) has the rules.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where do rows live? | All of a student's rows for a lecture are one value | A key for each row needs a quorum read by prefix, and changes replication |
| Who makes the row? | Each replica, from the save and what it holds. Replicas that differ are merged and written back, as for a read | The edge would have to read first, to find the first place and the one that was continued |
| How is a place replaced? | A *mark* hides that viewing's row while it stays at that frame | A field in the continuing row is lost when that row is dropped, or when its device begins again |
| How is a mark ordered? | By time: it hides only an earlier row, and its author's row is no earlier | By sequence, two viewings that continue from one frame hide each other, if two replicas get them in opposite orders |
| Where is the cap? | In the save, which leaves a mark for each row that it drops | In the merge, "hidden rows and glances first" is no order that only rises, so replicas would not agree |
| Where is play kept? | One set of runs for the record. A row counts only its first 30 s | Runs in each row are larger, and need folding when it is dropped |
| What is `epoch`? | Only the generation of an erasure | As a rank too, it can pass an erasure that is on its way |
| Who sets a record's generation? | Only an erasure. A save's is a condition | Otherwise a player that outlives its store would erase the other rows |

Tickets remain, but the edge keeps none. One is a stamp of the store's clock, and asks for the save again. An admission brings a stamp too, so a press usually goes first in one write, where it took a ticket and four.

## What we got wrong

The model and the seeded races found these in the first draft, all on a replica that had missed a write.

- A mark was void after an erasure by its time. A later one, made where the erasure had not arrived, let the erased viewing save again. It now has its row's generation.
- The cap dropped a row by sequence alone. A replica that had missed the first save took a real place for a glance, and its mark removed it everywhere. A mark now covers only a row that is no more than it saw.
- A retry at a dropped row's frame raised the mark's sequence, and so removed a row that had come back.
- A late save was acknowledged without its runs, and a dropped glance's play was counted twice when it went on.

## Limits

- A replica that has missed the first place's latest saves can give a late claim the lead, and the merge keeps the higher rank. Both places are offered. Preventing that takes a second write.
- A record keeps 16 marks, where notes lasted 30 days. A retry that comes after 16 later places were left is listed again, by the time of its pause.
- After a majority of a shard's replicas has restarted, a viewing that is first writes one save twice, to renew its rank.

## Numbers

The code that is run for a record, in one thread, as the best of 15 timings. A read checks three equal answers and finds the first place.

| Viewings so far | Bytes, 0.6.0 and the first rows | A read, ns | A replica's save, ns |
|---|---|---|---|
| 1 | 56, 82 | 459, 344 | 190, 445 |
| 3 | 120, 294 | 672, 748 | 296, 715 |
| 40, the fullest | 152, 1,220 | 701, 2,080 | 334, 1,841 |

The bytes of 0.6.0 leave out its notes, of 45 each. A read of the fullest record took 1.4 µs longer, beside a round trip and a look on disk. The writer has about 70 lines, and the dating and answers in `saves.cpp` about 150.

**The store took more processor time, which was not the aim.** At 18,000 saves a second for 12 s, five replicas took 10.6 and 10.1 s in 0.6.0, and 13.0 and 14.5 s with the first rows, in alternate runs. A third pair gave no result in time.
The two loads differ a little, as that of 0.6.0 sent whole records and this one sends saves. In a profile, copying memory is the largest part, at 13%, and checking and decoding values about 8%.

## Winning the time back

**On a shortened release night the store now takes 12% less processor time than 0.6.0. Under routine saves alone, with a million positions, it still takes 35 to 50% more.**

No byte that is sent or stored changed. The fingerprints of 21 random simulations stayed the same, and so did the results of 240,000 random saves and 1.9 million damaged values.

### The code for a record

Each line adds one change to those above it. Times are in ns, as the best of 40 timings on a busy machine, for records of 82, 278 and 1,164 bytes.
A throwaway program took them, and not the one of the table above. Its save also includes ageing the record before and after, and it was not run on 0.6.0.

| Change | A read | A save | Unpacking an entry |
|---|---|---|---|
| None | 280, 678, 1,863 | 716, 1,277, 3,394 | 63, 171, 451 |
| Check a value without building its record, and decode in place | 190, 335, 825 | 634, 1,146, 2,993 | 53, 88, 202 |
| Keep a record undecoded if nothing in it has expired | 197, 336, 798 | 464, 750, 1,856 | 53, 87, 191 |
| Encode and unpack without a copy | 190, 335, 831 | 400, 669, 1,827 | 44, 87, 199 |
| Reserve a merge's rows and marks | 200, 352, 794 | 404, 678, 1,345 | 44, 89, 179 |
| Check with a local copy of the reader | 199, 343, 758 | 393, 618, 1,339 | 45, 86, 161 |

A read of the fullest record takes 0.76 µs, where the earlier program gave 0.70 for 0.6.0.

### Five replicas on two cores

Their processor seconds for 10 s of 18,000 saves a second, over 90,000 positions, in turn on a busy machine. `src/adapters` was built with `-O1` for all.

| Program | Three runs |
|---|---|
| 0.6.0 | 8.9, 8.3, 6.7 |
| The first rows | 9.5, 9.1, 11.0 |
| With the first four changes above | 8.8, 9.2, 9.5 |
| And the fifth, reserved buffers, and one copy less of a peer's log | 9.8, 7.7, 9.9 |
| And recent values looked up 32 at a time | 7.7, 7.7, 10.0 |

The noise is as large as the differences, so these runs show no single change's gain. The last two lines' changes rest on profiles, in which cache misses and copies cost more than decoding.
Looking up all of a commit's keys at once failed: they missed the cache again when they were set.

### Shortened release nights

`519de405` (0.6.0) and `86d7256a` ran in turn on 32 AMD EPYC cores that did nothing else, with release builds. Each night had 48,099 students, and 37,720 playing at the peak.

```sh
convoy workload release-night --seed 8102 --until 200 |
  convoy bench --trace - --until 200 --tls --json --fault 130:kill:stream --fault 150:kill:store --fault 170:freeze:edge
```

| Run | Violations | Refused | Handovers | Store, s | Edges, s | Stream servers, s | Directors, s | etcd, s | Generator, s | Most stolen in 10 s |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.6.0 | 0 | 0 | 382 | 155 | 787 | 76 | 3 | 5 | 763 | 2.68% |
| Rows | 0 | 0 | 333 | 136 | 768 | 74 | 3 | 5 | 761 | 0.18% |
| 0.6.0 | 0 | 0 | 316 | 148 | 739 | 69 | 3 | 4 | 727 | 0.11% |
| Rows | 0 | 0 | 1,336 | 130 | 747 | 72 | 3 | 5 | 752 | 0.55% |
| 0.6.0 | 0 | 0 | 1,848 | 151 | 779 | 72 | 3 | 5 | 758 | 0.55% |
| Rows | 0 | 0 | 1,679 | 134 | 769 | 74 | 3 | 5 | 771 | 0.92% |

The slowest recovery took 1.27 s in all six. The median save took 165 to 166 ms against 155, and the slowest 0.68 s in both. Handovers vary fivefold in both programs, and nobody has looked into why.
The first rows were not run here, so the 12% is that of all changes since 0.6.0. Much of it may come from first saves, for which 0.6.0 made up to four writes.

Before each night, `POSITIONS=1000000 RUNS=1 LOADS=90000:32 SECONDS_EACH=15 benchmarks/store/run.sh writes` gave these shares of a core for one replica. No run lost a position.

| | In all | The network's thread | The busiest other | The rest |
|---|---|---|---|---|
| 0.6.0 | 20%, 17%, 18% | 11%, 9%, 10% | 7%, 6%, 6% | 2%, 2%, 2% |
| Rows | 27%, 25%, 27% | 10%, 9%, 10% | 7%, 7%, 7% | 10%, 9%, 10% |

**This is still a miss.** The two busiest threads are level with 0.6.0's, and the excess is on the others. A guess is RocksDB's flushes and compactions, since larger values fill its memtables sooner and 15 s may hold a compaction for one program alone.
That load was not profiled. A run of minutes would tell a lasting cost from one compaction. A smaller `Value` in the table of recent ones was not tried either.
