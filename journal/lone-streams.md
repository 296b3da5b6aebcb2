# The cost of a lone stream

Most streams of a real evening have one viewer, so every step from the disk to the socket is paid for
each viewer. Figures are microseconds of processor time for a viewer-second. Unless they say
otherwise they come from a 32-core AMD EPYC virtual machine that was shared with builds, so each
pair was run at the same time, and figures of different pairs do not compare.
[The manual](../docs/viewer-cost.md) has the figures of a quiet machine, and the rooflines.

## The bottlenecks, in the order found

| Bottleneck | Change | Before | After |
|---|---|---|---|
| OpenSSL 3.0 copied each TLS record, encrypted it slowly, and wrote it by itself | [Seal records ourselves](#the-cipher) (`856a7b3`) | 45–65 for the cipher alone | 9 |
| A tick's frames made one delivery of megabytes, which every pass read from memory again | Deliveries of 64 KB (`a53e255`) | | |
| These two and the allocator together, for the edges on `rough` at 1.5 Mbit/s with TLS. One run | | 574 | 359 |
| The C library's allocator, for an edge with a real lecture | mimalloc (`a53e255`) | 484–499 | 441–452 |
| The stored frames' CRC-32, for a stream server with a real lecture | ISA-L | 858–877 | 342–346 |
| mimalloc gave each block's pages back after 25 ms, for the same server | Keep them for 2 s | 459–479 | 369–379 |
| The edge's deciding thread waited for memory, one stream after another | Prefetch 32 streams at a time (`cac706a`) | 7,270 samples of a profile | 6,533 |

The real lecture was 90 s of noise at 1.4 Mbit/s, with 300 scattered viewers and `--policy none`, in
three runs. mimalloc's first trial saved the edge a quarter. With the changes since, it saves a tenth,
and costs the stream server 35 MB more, most of that for the pages that it now keeps.

Two more changes were not measured alone. A stream server sends a stream that has lasted 30 s in runs of
five frames, and the edge keeps each run in one block of memory where it had a string for each frame.

## The checksum

Every benchmark until now used synthetic frames, which have no checksum, so the largest cost of a real
lecture had never shown. For a second of video at 1.5 Mbit/s, in three runs, with equal results:

| Boost.CRC | zlib | libdeflate | ISA-L |
|---|---|---|---|
| 383–396 | 31 | 12 | 3.2–3.3 |

A faster checksum such as XXH3 would have needed a new file format, to save about nothing more.

## The cipher

`openssl speed` gave 2.9 to 4.1 GB/s for AES-128-GCM, and Intel's multi-buffer library 20 GB/s, as it
uses VAES. OpenSSL 3.0 is the one that Debian 12 has, and the test kernel has no TLS of its own. So
OpenSSL still makes the handshake, and `tls_records.cpp` takes over the records of TLS 1.3 with
AES-GCM. Other suites, and processors other than x86, stay with OpenSSL. The price is 250 lines of
security code of our own, which the tests run against OpenSSL's.

## What lost

- **Huge pages.** The profile is flat and full of cache misses, so we expected misses of the address
  cache to be dear on a virtual machine. With `MIMALLOC_LARGE_OS_PAGES=1`, `rough` went from 481 to 458
  and `release-night` from 213 to 224, in one run each. That is noise.
- **Prefetching gave a third of what we expected.** The misses that remain are spread over the allocator's
  free lists, the planner and the walks over all viewers, none above 8% of the thread.

## Against 0.2.0

Both ran [the manual's whole cluster](../docs/viewer-cost.md#a-whole-cluster) at the same time, on eight cores each, three times.

| µs | `rough`, 1.5 Mbit/s, TLS | `release-night`, 128-byte frames, no TLS |
|---|---|---|
| `21a20f1` | 1,038 (924–1,043) | 365 (330–389) |
| 0.2.0, whose links between nodes are not encrypted | 1,356 (1,212–1,376) | 371 (329–389) |
| Their ratio | 76% (75–77) | 100% (98–100) |

With small frames, the gains only make up for encrypted links and for more streams in single frames.

## Small clusters

We expected `release-night` at its true speed to show more gain than the hastened one, as its streams live long enough
to go in runs. One pair of runs with about 700 playing viewers (`SCALE=0.025 LENGTH=280`) showed a loss: 325 against
0.2.0's 299. The edges were level, and the three stream servers cost 59 against 34.

At that size fixed costs rule. Nearly five times a second each node opens two files in `/proc` for each of its threads, to
measure its room. That was a fifth of a lightly loaded server's profile and a twentieth of an edge's, and about as much as the
whole difference. Keeping those files open should remove most of it, and has not been tried.

## Not built

The edge still copies a frame three times in user space: out of the delivery, into its block, and into the
viewer's message. Those copies were 10% of its profile at 1.5 Mbit/s, and one trip to memory and back
would remain. Removing them needs messages made of shared slices, in every layer from the stream link
to the socket. Its real gain would be [to relieve the deciding thread](edge-threads.md#what-is-left).
