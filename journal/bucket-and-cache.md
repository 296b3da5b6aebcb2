# A bucket, read through a cache of chunks

## The problem

Every node needed the whole media folder: 8 TB on each of 200 machines. An S3-compatible store should hold the lectures. A cold
lecture must still start within 500 ms, of which the edge has 300, and a slow store must not harm a cached stream.

## The unit of the cache

Only the last of these was built. The others fail by arithmetic.

| Unit | Verdict |
|---|---|
| A whole file | An hour at 1.15 Mbit/s is 520 MB, which takes 0.4 s even at 10 Gbit/s. Most of it would never be watched from that server |
| A file system that mounts the bucket | No code, but its waits look like a hung disk, and would take the threads that cached lectures need |
| One second of frames, as on a disk | 300 streams would make 300 requests a second, and the cache would hold files of about 140 kB |
| **512 KiB** | About 3.6 s of that lecture. An hour's index is 29 kB, so a cold start is two requests: the index, then the chunk |

Three sets of threads wait for the disk, for chunks that are needed now, and for chunks that will be needed soon. So no kind of
wait can take another's threads. Nothing in the cache is synced, since every frame has a checksum.

## The client

It is libcurl with its own signing (`CURLOPT_AWS_SIGV4`), and five kinds of request. A vendor's SDK would also look for
credentials in the environment and at a metadata address. This client reads one file and calls one host.

A store has no rename, so files never change, and a lecture's description is written last and names them. Ids are claimed with
`If-None-Match` and descriptions edited with `If-Match`. Some stores ignore those headers, so each claim first tests that this one does not.

## Which server

Among servers whose loads lie in one step of 20%, an edge picks by a hash of lecture and server. It needs no message and no
knowledge of the caches. Asking servers what they hold would be exact, but it would put a round trip before every start.

## Measured

The table in [the library's page](../docs/library.md#the-cache) has the starts: each is about two delays plus 50 ms.

A cold fetch of over 120 ms looks like a hung disk, so the edge asks a second server too. With 0, 30, 60, 100 and 200 ms added to each
request, a lecture was in 1.0, 1.1, 1.9, 2.3 and 2.7 of four caches after one viewer. That wastes a few chunks for each cold start,
as the slower server is dropped at the first frame. It stays, because the second server may have the chunk, and the first may really be hung.

`tests/library/test_bucket.py` makes SeaweedFS slow (20 s a request), freezes it, and cuts it off. Each time, a cached stream and a
cached start keep every promise, a cold start is refused in time, and it plays once the store is back.

## Wrong turns

- Edges read posters and captions on the one thread that also made lists. With a store 30 ms away, that allows 33 students a second
  at each edge. They now have threads of their own, and a crowd shares one read.
- Nodes asked for changes twice a second, as they do of a folder. Stores charge by the request, so it is now every 2 s. An edit among
  12,000 lectures reached an edge in 2.6 s.
- The first run of the measurement seemed to hang. The load generator was checking every frame against the store, through the added delay.

## Not done

A node keeps no copy of the descriptions, so it cannot start while the store is away, even with a full cache.
[Changes in a bucket](bucket-changes.md) has how nodes start and learn of edits.
No store but SeaweedFS has been tried, and none over HTTPS.
