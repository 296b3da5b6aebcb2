# Tests that failed by chance

## The problem

CI failed once on `Network.ADelayOnADistantPathBreaksNoPromise`, with 0.805 streams a viewer against a limit of 0.8. A pass says nothing of the margin, so we printed the value
behind each numeric limit of the real clusters' benchmarks, and repeated the tests. All runs shared a busy virtual machine, and a dozen ran at once.

## Merging on a distant path

Thirty viewers start 270 ms apart in four classes, 100 ms from their edge.

| Build | Runs | Mean | Range |
|---|---|---|---|
| 0.4.0 | 12 | 0.757 | 0.726 to 0.781 |
| With [long messages](long-messages.md) | 12 | 0.782 | 0.752 to 0.808 |
| That, and a stream's room counts as at most eight times the gap that it is closing | 12 | 0.741 | 0.713 to 0.786 |
| Or, a slow stream whose viewer hurries keeps a slow stream's lead | 12 | 0.778 | 0.751 to 0.799 |
| **Both** | 12 | 0.735 | 0.723 to 0.752 |
| Both, while the host took up to 10% of the time | 48 | 0.741 | 0.701 to 0.832 |
| The finished 0.5.0 rules, with the second fetch below | 24 | 0.734 | 0.714 to 0.757 |

A lead grew with the distance between a stream's two neighbours. The front stream of a class had the next class 600 s ahead and its chaser 0.3 s behind.
So it sent four frames a message, which left it nothing to slow down with. The first change alone cost the simulated rush of release night 4.43 messages a viewer-second, from 4.36, with the same streams.

A distant viewer hurries for the first seconds, to gain a cushion. That gave a slow stream the longest lead, whose debt kept it from slowing for 10 s more. 0.4.0 did that too.

Five of the 48 runs broke a promise, three of them with the generator 390 to 530 ms late. Of the other 43, one had 0.802, and in it every viewer hurried for twice as long as usual.
The generator gave all players the round trip of its first fetch of the map, which the test's link holds up in about 2% of runs. That cause is inferred. It now takes the quicker of two fetches.

## One draw against another

`SimulatorOfEdges` failed with real streams at 79% of the simulated, where 80% are allowed. Six real runs had 0.289 to 0.338 streams a viewer, and the failed one 0.251.
The simulator's one figure, 0.316, was a draw too: starting the trace 0 to 0.9 s later gave 0.282 to 0.353. So any change to routing could move it to the edge.
The test now compares the means of three real and ten simulated starts, with the same limits.

With 0.4.0 the ten simulated starts had a mean of 0.281, against 0.310 with long messages. No test limits that, and we did not trace it.

## A class that a failure parted

`Proxy.ViewersSurviveAKilledEdge` once waited in vain for its 60 viewers to meet on one edge. On starved cores that recurred in over a third of the runs.
The director halves a band of over a quarter of a share, which is at most 62.5 viewers there, and less if an edge measures little room. Viewers who are being handed over count twice.
An owner's bands have different heirs, so the kill parted the class for good.

An edge that owns under half a share now keeps its bands whole. It has nothing to give away, and one heir can take it all.

## Ports

This was found by reading, and never seen. A cluster claims its ports only until it first stops, and browser tests choose a port long before they use it. Another test could take either.
Each real cluster's test, file of browser tests and part of the bucket's tests now has a network namespace of its own.

## WebKit's hang

It hung once, with no log. Its helpers inherit the test's pipes, and it was asked to end and then awaited without limit. The test now closes the pipes and kills it. That cause is a guess.

## A deleted file that played on

`Libraries.StreamsLeaveAHungFile` failed with 1,223 frames against a limit of 1,047. A stream that reads from the page cache holds its file open, so it never noticed a replacement.
The thread that reads ahead now checks that the file still has a name. Eight runs of that test and its twin then had 87 to 93 frames.

## Launches in a frame

"A frame with no cookies" hung once in the whole suite. Repeated 100 times on crowded cores, it failed in two ways, and neither was the product's.

| Failures | Cause | Change |
|---|---|---|
| 51 | The test's platform answered a repeated question from a page that had moved on, and threw | It ignores a message whose sender is gone |
| 1 | The frame changed process twice within moments. Chromium listed it as loaded, and Playwright still waited in the old one | These tests keep frames in their page's process |

It then passed 100 times in 100.

## The audit

Only 26 of its 43 scenarios ran, on several builds, mostly at `--scale 0.4` with seed 61873. By a mistake the first 15 shared their cores with other work.

| Scenarios | Result |
|---|---|
| `quorum` | **Not kept.** 357 of 506 victims stood over a second before the first missing frame, so their edge did not rewind them. Each went back alone and reconnected, and 15 streams became 23 |
| `letting-go` | 695 stayed, of the 714 required. A halved link that carried 45% counted as collapsed, and so as 40%. The measured share now counts if it is larger |
| `store`, `five-replicas` | Saves took up to 1.09 s of the 1 s allowed. A slow answer no longer waits for the next frames as well, and both were then kept, with 0.77 s |
| `edge`, `compound`, `tls`, `restless`, `capacity` | Broke the rate, and two of them more, on those shared cores. Not repeated |
| The others | Kept, `tls-cuts`, `no-buffer` and the new `early-stall` and `early-companion` among them. What once failed the last three is not mended, so they may fail again |

On cores of their own, at 0bc269c0 with seed 77121, `edge`, `compound` and `tls` were kept. `restless` reported one resume violation.
That viewer sought while their edge was frozen, was refused after 159 ms, and played on from 3 s of buffer. Their place was acknowledged 206 ms before frames flowed again.
The judge took the seek's wait for a stall, although the record shows 76 frames in hand. It now tells the two apart, and still wants the place acknowledged before frames flow. `letting-go` [later failed in another way](bugs/halved-link-strands-viewers.md).

17 more ran at f8ce9f7a with seed 40417, on three cores each, and 16 were kept: `overload`, `rewinds`, `overload-faults`, `reserve`, `shedding`, `restore`, `erasure`, `damaged-replica`, `shards`, `stranded`,
`just-stranded`, `link-cuts`, `drains`, `damaged-lecture`, `capacity` and `full-edges`. In `resume`, nine players with expired tokens recovered at once, presumably over standbys from before the expiry.
Its tokens now expire before any standby is dialled, and it was then kept. So was `quorum`, [once mended](jammed-links.md#victims-who-went-back-alone). `burst` has not run.

## Sound in step

"a browser with no AudioDecoder plays the sound, in step" failed once in CI. Five copies on four cores failed three times in ten, with the sound 115 to 207 ms early.
The first guess was the fallback decoder. But in the bad seconds the picture was 160 to 560 ms behind the playhead, and in the good ones 40 ms: the browser was waiting for a processor.

All 28 files of browser tests started at once on 32 cores, beside the bucket's tests, and this is the second test of its file. The files that listen now have cores of their own, at least two each,
and fewer of the others run at once. No limit changed.

## A late start behind HAProxy

`Proxy.ViewersSurviveAFrozenEdge/haproxy` failed once in CI, at 183d501c. A start took 723 ms before any fault, the median was 147 ms, and 60 viewers opened 189 connections. The host took up to 21% of the machine's time.
A test of the bucket probably failed in that run too, as its step ended early. The log that we have does not name it.
It may have been `test_a_restored_bucket_counts_from_its_new_generation`, which later failed once on idle cores with 503 for 404. It asked the edge as soon as any node had seen the restore,
but by reading, an edge that last looked at the half-filled bucket rightly cannot tell. The test now waits for its first other answer, which must still be 404.

| Three cores | Runs | Median start | Connections | Passed |
|---|---|---|---|---|
| Idle | 2 | 29 ms | 121 and 122 | 2 |
| A spinning process on each, HAProxy with 14 threads | 3 | 83 to 177 ms | 217 to 302 | 1 |
| The same with 2 threads | 3 | 90 to 126 ms | 205 to 229 | 0 |

So we guessed wrongly at HAProxy's threads. Waiting for processors gives the same signs, [as it has before](bugs/K29.md). On our machine the host took 0.2% of the time when a third of the cores were busy, and 4 to 7% when most were.
In CI six suites of the studio were converting beside the real clusters. They now run afterwards, and the clusters have 18 cores for 14. No limit changed. A host that is busy for other reasons can still fail these tests.

Three sanitized tests also took over 820 s of the 900 allowed, and passed. That guard against hangs is now 1,800 s there. One of them, the expected failure of a nearly full edge, now runs only in the release build, like its twin.
We first took it for that twin renamed, which an independent tester (a model) noticed.

## Two unit tests

| Test | Failed | Cause | Change |
|---|---|---|---|
| `OwnLibraryTest.KnownBugOneOldLibraryClosesAnothersLecture` | Once in a whole run, and 34 times of 150 on idle cores | An edition's number is up to 17 ms ahead of the clock, and the test needs the other library's closing to be the higher | It waits for the clock to pass that number, and passed 150 of 150 |
| `ErasureOnDisk.LeavesNoTraceOfAStudentWhosePlacesHadExpired` | 13 times of 1,200 on crowded cores | By reading, its last look met a file that a compaction was deleting, which counts as a trace | It closes the disk before that look, and passed 2,880 of 2,880 |

We found the second by running 2,066 quick tests six times each. Both assert what they did before.

## Browsers at twice CI's density

After [the player's cure](bugs/two-stalls-shrink-the-picture.md), the files that do not listen to sound ran twice, 16 at once on eight cores. Two tests failed, once each.

| Test | Cause | Change |
|---|---|---|
| "WebKit is heard…" | It counts tenths of a second with the tone, and so is judged on the clock. Its file was not among those with cores of their own | It is now |
| "a click on a lecture outlasts a refresh" | The click was lost. By reading, a trouble appeared above the table during the 2.5 s press, and moved the button from under the pointer | The test pins the table to the window. Rows that a refresh replaces or reorders would still lose the click |

A second reader (a model) found the pinned table sound: the press, its length and the assertion are unchanged. The test no longer covers a page that shifts under the pointer, which can still lose a real click.

## A class that a drain parted

`Proxy.ViewersShareStreamsAndNoticeNoDrain/haproxy` once waited in vain for its class to meet on one edge, with four real clusters on four cores. An independent reader (a model) traced it from the edges' counters.
On crowded cores some viewers miss a drain's first offer, for a reason that was not found. The second offer names the third edge, and a stream that was moved once is never moved again. Viewers who ask for nothing then stay apart.
On shared cores the class was still parted after 50 s in 2 of 18 runs, and in 5 of 18 with the nodes of 0.7.0, under different loads. It is not mended, so a crowded machine can still fail this test.
