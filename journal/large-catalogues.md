# Catalogues of 100,000 lectures

Nobody had timed a library beyond 12,000 lectures. Each figure is one run on two cores of a busy machine, which the nodes shared with the store.
The second runs met a quieter machine: an edit, which did not change, went from 52 to 36 ms.

| `benchmarks/library/catalogue.py` | 10,000, before | After | 100,000, before | After |
|---|---|---|---|---|
| An edge's slowest search, which is its first, ms | 336 | 43 | 3,741 | 271 |
| The median search, ms | 16 | 7 | 102 | 36 |
| A list in the courses' order, ms | 14 | 8 | 95 | 49 |
| One course's list, ms | 7 | 4 | 43 | 14 |
| `convoy lectures --search`, s | 0.7 | 0.3 | 5.1 | 2.6 |
| A cluster's start from a folder, which did not change, s | 2.1 | 1.8 | 11.2 | 9.2 |

The first search was the worst, as every student's list waits behind it. ICU's rules ran over each title, and now run once for each distinct word.
The made-up titles have four common words and one rare one, so real titles will gain less. A list also worked out every lecture's releases, and now does so only for those that would enter the page.

A stream server listed its kept recordings every 2 s, and now does so only when their folder has changed. We did not time that.

## A start from a bucket

| `tests/library/large_library.py`, with SeaweedFS 30 ms away, in seconds | 10,000 | 100,000 |
|---|---|---|
| Making the summary, once, beside the store | 6.8 | 57 |
| Three nodes' start | 2.4, 3.4 | 13.7, 14.8 |
| The same with `experiments/summary_in_parallel` | 2.8, 3.2 | 13.4, 16.1 |

We guessed that a start waits for the listing's hundred requests. Overlapping them gained nothing, so on two cores it is probably parsing. **The start is not mended.**
