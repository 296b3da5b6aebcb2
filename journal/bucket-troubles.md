# A bucket's ordinary troubles

**Problem.** Testers (models) replayed other projects' bug reports against the S3 client, and nine showed: damaged and refused writes, a new address, a silent name server, throttling, slow answers, an empty token and a key being rewritten.

**A library or our own.** The client's hard part is to know whether a conditional write was made, which needs to know of every repeat. An SDK's own retries hide that, and its chain of credentials asks hosts that the operator never named. None was tried.
libcurl stays, behind `Transport`, and the client keeps S3's rules.

| Trouble | Passed over | Chosen |
|---|---|---|
| Damage | `Content-MD5` alone, which a store may ignore. Comparing ETags alone, which encryption makes meaningless | Both digests, then the ETag, then a read if that proves nothing |
| Names | A longer time to connect, with a lifetime for connections: a viewer's fetch would wait 5 s for a silent server each minute | Look-ups in the background, handed to libcurl |
| Throttled listings | More patience for each page: a node learns of closings on the thread that lists | The listing is kept between scans, while the log still tells all that changed since it began |
| Slow answers | One long limit: a dead connection would cost a viewer 30 s | Limits by the kind of request |

Six nodes, 100 pages and an allowance of 20 requests a second: they never became ready before. Now they were, after 1,851 requests, of which 8 asked for the first page (one run).
The summary is fetched after the listing, and no longer before every attempt at it. It alone waits out throttling, as without it a node reads every description.

A studio reads with a command's patience, and spent it anew on a damaged object at every scan. With two such objects its start took up to three scans, and once passed the 90 s that `convoy up` allows.
A bucket now remembers the tags of objects that it has waited for in vain, and tries those only briefly.
