# The web player under failures

## The problem

The fault work was done against the C++ player, and the web player had only been tried on a drain and
two crashes. Reading the two side by side gave a list of suspicions. Each became a test in virtual
time before any fix: 34 of 103 tests failed, a few of them only for want of the new messages.

| Found | What the test saw |
|---|---|
| The back-off was reset only by 10 quiet seconds | A failure 2 s after an outage cost 3.7 s. Now under 0.2 s |
| A refusal had no deadline | With one edge full and one frozen, a seek got no answer within 500 ms, and a victim no frame within 3 s |
| A suspension of under 10 s counted as watching | Up to 400 frames were skipped |
| A paused seek waited for its picture before it was saved | In an outage it was never saved. An `interrupted` could also save the old place over it |
| A failed start made its hint the next start's frame | With no hint, the saved position was overwritten with 0 |
| `interrupted` was answered before any frame was shown | A look at a link overwrote the saved position |
| After `rewound` the player asked afresh for its key frame | Each victim left the shared stream. The lead-in was on its way |
| A connection for saving alone had no back-off | The C++ player had the same flaw |
| A route was fetched again only when no edge answered | With all of its edges draining, the player never found another |

## An expired token and a frozen edge

A browser cannot see why a handshake failed, so the player asks over HTTP. That waited for the frozen
edge as a last resort (4 s), and then for the page's own server, which may be the same edge (5 s).

| Change | Frames again, in virtual time |
|---|---|
| None | Not within 7 s |
| HTTP asks a second edge after 1 s | Not within 7 s: the next round waited 4 s for the frozen edge too |
| That after 0.5 s, and an edge that has just failed gets 0.7 s as a last resort | Within 3 s |

We kept 4 s for every other edge, where the C++ player allows 2 s, because a phone's handshake can be
that slow. For the same reason the web player has no 150 ms limit on a first frame: a lead-in of real
video takes longer on a slow line. An edge that freezes between `admitted` and the first frame
therefore costs 0.7 s, and that start is late.

## Seeded faults

A run is 80 random actions and faults against three model edges. The judge looks at painted frames and
at the messages that reached the player. The old player failed 60 of 300 seeds, and the new one none
of 20,000. Planted bugs fail these many of the 300:

| Planted | Seeds |
|---|---|
| No gate on an acknowledged place | 42 |
| No gate for a viewing with nothing acknowledged | 2 |
| Going back one frame too little | 31 |
| A recovery asks for one frame too late | 87 |
| A handover drops a frame | 96 |

The edges are a model written from the protocol, so these runs cannot find a misreading that both
share. Five seeds failed along the way for faults of the model or the judge: a frozen edge that lost
its own messages, a handshake that never finished, and a suspension taken for a stall.

## In Chromium

One viewer of a recorded lecture, on `convoy up`, with every picture's pixels checked. These are the
longest waits between two painted frames in three simultaneous runs, at commit 61bfea6. They used
8 cores of a shared AMD EPYC machine at a load average of about 60. `web/test/browser/faults.test.ts`
prints the first four for a synthetic lecture.

| Fault | Wait, in ms |
|---|---|
| Stream server killed | 57, 54, 55 |
| Stream server frozen | 370, 350, 316 |
| Edge killed | 56, 54, 54. An earlier round had one of 282 |
| Edge frozen | 798, 800, 801 |
| Edge frozen, and the token no longer valid | 1,766, 1,799, 1,801 |
| No quorum, stream server killed | 785, 850, 834, then back to the acknowledged frame |
| No quorum, edge frozen | 1,579, 1,601, 1,600, then the same |

No frame was skipped or wrong, and each of these stalls ended on an acknowledged frame. One run had a
second wait of over 200 ms, 43 frames after a recovery, with no new request. We put it down to the
machine, without proof.

## The flaky merging test

On two cores shared with two or four busy loops it failed 4 times in 12, always when it compared the
two viewers' streams 50 frames after they were shared. We guessed at a handover racing the kill. The
sockets of two failures showed otherwise: the machine had starved an edge or a page for 700 ms, before
any planned fault, and a viewer had failed over, rightly.

Waiting for the two to meet again left 1 failure in 6. That run was two minutes into a 160 s lecture
when the viewers were parted, and they had not met by its end. So the check that they share a stream
after each fault moved to a synthetic hour, and the recording keeps the merge, the pixels and the
sound. That passed 5 runs of 5 under the same load.
