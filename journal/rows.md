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

| Viewings so far | Bytes, 0.6.0 and now | A read, ns | A replica's save, ns |
|---|---|---|---|
| 1 | 56, 82 | 459, 344 | 190, 445 |
| 3 | 120, 294 | 672, 748 | 296, 715 |
| 40, the fullest | 152, 1,220 | 701, 2,080 | 334, 1,841 |

The bytes of 0.6.0 leave out its notes, of 45 each. A read of the fullest record takes 1.4 µs longer, beside a round trip and a look on disk. The writer has about 70 lines, and the dating and answers in `saves.cpp` about 150.

**The store takes more processor time, which was not the aim.** At 18,000 saves a second for 12 s, five replicas took 10.6 and 10.1 s in 0.6.0, and 13.0 and 14.5 s now, in alternate runs. A third pair gave no result in time.
The two loads differ a little, as that of 0.6.0 sent whole records and this one sends saves. In a profile, copying memory is the largest part, at 13%, and checking and decoding values about 8%.
Not tried: checking a value without building its record, and a smaller `Value` in the table of recent ones.
