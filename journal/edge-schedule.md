# The edge owns the schedule, and merges by seating waiters

## The problem

A merge must skip and repeat nothing, and must not jolt the rate: at 4% steering a 10 s window has
100 ms left for everything else, and one frame is 40 ms. Two streams that are to merge come from two
stream servers with two clocks, over two links with their own jitter.

## Options

These were weighed on paper. The figures are arithmetic, not measurements.

| Option | Cost to the 100 ms | Other cost |
|---|---|---|
| Forward frames as they arrive, and merge when two streams deliver the same number | Up to 40 ms per merge, plus the jitter of both links. A viewer can go through several merges in one window | A server must send each frame on time: one write per frame and link |
| The edge pulls each frame with a credit | None | Doubles the messages on the scarce link, and the server no longer paces |
| **The edge keeps a schedule per stream; the server runs 240 ms ahead of it** | None: the planner computes the instant at which two schedules cross | Each closed stream wastes 240 ms of frames, about 1% of a 24 s life |

The third also lets a server send once per 40 ms tick on each link, whatever the number of streams.
Rate orders carry an absolute position, and are repeated every 10 s, so clock drift cannot add up.

## Merging when frames go out in batches

The edge pays per write, so it sends up to six frames in one message. At a merge the two streams
then stand at one position but have *sent* up to different frames.

- First idea: let the stream that has sent less survive, and cut its next batch where the other
  left off. But a crowded stream batches and a lone one does not, so the crowd would be the one to
  move: thousands of list operations and notices for each lone arrival.
- Second idea: send the lone stream's missing frames at once. That puts a frame up to 40 ms early
  at the *end* of a rate window, on a stream that has usually just been running fast.
- Chosen: a stream keeps a frame until it is due, not until it is sent. A viewer who moves is seated
  as a *waiter* for their next frame, and at that frame's due time gets the rest of the batch that
  the others already have.

Waiters then turned out to cover joining when no slot is free, a patient player, companions who
come back from a dead edge at slightly different frames, and a handover. None has its own delivery
code.

## Why batches go early, not late

The promise compares frame i with the *first* frame j at least 10 s later, and j is always first in
its batch. If a batch leaves when its first frame is due, j is always on time, and batching can only
make the rate look low. So a fast or nominal stream can batch freely, and the one rule left, for a
stream about to run slow, lives in the planner. A batch that left when its last frame was due would
also have made every screen build up a cushion after its first frame.
