# Changes in a bucket: say so first, and read back

## The problem

A writer stored a description and then a new random `changed`. Each node that saw that listed the whole bucket. A proxy that drops,
loses or refuses chosen requests showed the faults of that order:

- A failure between the two writes reported an error for a lecture that students could see.
- One dropped connection threw a finished conversion away, as no conditional write was ever repeated.
- A slower copy wrote its description with no condition, over an edit or after a removal.

## Learning of a change

| Design | Verdict |
|---|---|
| Name the lecture in `changed` after the write | If that fails, only a listing finds the change. Listing every 4 minutes costs 200 nodes 4 MB/s |
| One object for each change, numbered | Nodes poll for a missing key, writers must find the last number, and someone must delete old ones |
| **Name it before the write, and count it afterwards** | A failure before the write changes nothing. After it, nodes keep reading that description, so the command has succeeded |

## Starting

| Design | Verdict |
|---|---|
| A copy on each node's disk | Costs only what changed, but edges would need a disk, and a new edge and every command would stay slow |
| A summary, trusted up to a place in the log | No listing. But after a restore by hand, even a restart would serve old descriptions |
| **A summary, checked against one listing** | It is only a cache, keyed by ETag, so it can be old or missing and never wrong. A start still grows with the library, by 330 bytes a lecture |

Only the designs in bold were built. `tests/library/large_library.py`, with 12,000 lectures in SeaweedFS, 30 ms added to each request and four shared cores, run once:

| For each node | 0.3.0 | Now |
|---|---|---|
| A start with no summary | 27.9 s, 22 MB | 14.1 s, 20 MB, from reading 64 at once and not 16 |
| A start | 28.2 s, 22 MB | 2.8 s, 3.9 MB |
| The first edit after the upgrade, which begins the log | 5.0 MB | 2.5 MB |
| Any later edit | 5.0 MB | 3 kB |

## A lost answer

Every request is now repeated. A conditional write that then fails is read back, and has succeeded if the bytes are the writer's. That alone is not
enough, as another edit may have followed, and repeating the first would undo it. So a description keeps a random number for each of its last 16 edits.

The same read shows a store that refuses the ETag which the object still has. Only then is the tag sent without quotes, as some releases of Ceph need.
Always dropping them breaks HTTP, and a store that ignored such a header would let writers undo each other. This was tried on a proxy, not on Ceph.

Files of over 16 MiB go in parts. The test uses 40 MB, through a proxy that refuses over 20 MB; no file of 5 GB has been tried.

## Lists

A description now keeps the digest of every file that it was made from, and a removal leaves those digests behind. A list adds a lecture to a new
course, but not to one that it left, nor before the row's release. A release for each course would avoid that refusal, but every edge would then judge a
lecture for each viewer; a second lecture does the same job.
