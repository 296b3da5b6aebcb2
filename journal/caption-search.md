# Searching what is spoken

## The problem

"Eigenvalues" was spoken in a lecture, and the catalogue said "No title matches". A search must answer in 100 ms among 12,000 captioned hours, or 108 million words,
show only what the token may open, and delay no frame. Edges keep no data, and any of them may be asked.

## The choice

SQLite's FTS5, in temporary databases on each edge. A lecture is indexed when a search first covers it, by a thread of the lowest priority, and the answer counts those that are
still unread. The page asks as soon as its box has the focus, and a course of 30 hours is ready in a second.

- **Indexing everything at the start** would take each edge 9 minutes and 3.8 GB, mostly for courses that nobody searches there.
- **A stored index** would be one more thing to keep in step with edits, trims and restores. This one is keyed by the captions' file names, which change with their content.
- **Xapian** was not tried.

A row is four cues and the next one, so a phrase across two cues is found. Its number begins with its lecture, so permissions are no filter on results:
the search leaps between the lectures that the token may open and those that have the words. Prefixes of 4 to 11 letters have indexes of their own, and words are cut at 12.
Words are folded by the code that folds titles, with a cache in front of ICU.

## Measurements

`build/search_benchmark`, one run each, on one core of a busy machine. The words are made up and follow Zipf's law. There are 128 searches of one to three words.

| | One database, 32 MB of cache | One for each 128 lectures, 2 MB each |
|---|---|---|
| A course: median, longest | 3.1, 22.6 ms | 4.7, 27.8 ms |
| The whole library: median, longest | 5.3, 47.9 ms | 13.5, 28.4 ms |
| Indexing 12,000 hours | 665 s | 555 s |
| The longest search meanwhile | 2,585 ms | 526 ms |

We had expected a search to wait for one lecture's insertion at most. It also waits for the merges that an insertion sets off, which grow with the database, so there are now many small ones.
Half a second still misses the 100 ms while a whole library is being indexed, which only a token for every lecture brings about. We did not find what the rest of that wait is.
The process then held 290 MB.

## Making it exact

Those rows missed words that were two cues apart, and the cut at 12 letters gave false hits. A row is now eight cues and the next four, stored with their whole words. The index proposes rows, and those words decide.
A row for every run of five would be exact too, at about four times the index. A tokenizer that gives a cue's words one position would allow FTS5's `NEAR`, but long words would still need the check. Neither was built.
Writing is now done [in batches](bugs/one-lecture-stops-all-search.md).

One run of the same benchmark, on one core of a busy machine. The earlier design was not run beside it.

| | Exact |
|---|---|
| A course: median, longest | 6.2, 21.9 ms |
| The whole library: median, longest | 15.4, 40.1 ms |
| Indexing 12,000 hours | 586 s, 5.5 GB |
| The longest search meanwhile | 80 ms |

## Progress

A course's page reads the store once for each lecture, so a class of 20,000 could ask for a million reads at a release. The page asks only while its list is in sight, and once until the student
returns to the tab. An edge allows 1,000 such reads a second and answers 429 beyond that, which leaves the cards without their bars until the next refresh. This was not run under a full-size load.
