# The player's screen, and what it keeps

## When a frame is shown

The socket may use the whole rate margin: 4% of steering, 100 ms of jitter, and up to six frames in
one message. The screen must keep within the same 5%, and show the first frame at once.

| Option | Flaw |
|---|---|
| Fill a fixed playout buffer, then run at nominal | Delays every start, and a stream that runs 4% slow empties half a second of buffer in 12 s |
| Show each frame on arrival | Passes all jitter and batching on to the viewer |
| **One period after the last frame, or when the socket makes it due if that is later** | None found |

We built only the last. The period is always within 5%, so the screen cannot be too fast, and it is
slow only by as much as the socket is. It also builds its own jitter buffer: each late frame shifts
the rest, and no more than is needed. With a real lead, a player with time-shift runs at nominal and
so spares the viewer the steering. One without runs 4.8% fast to use the lead up.

## Cheap enough for a load generator

A timer for each frame would wake 10,000 players 250,000 times a second. Instead the screen is
brought up to date just before each event, and reports each frame at the time it was due. That is
honest because frames are added only after the update, so none is shown before it arrived. A player
with a stream wakes for its silence deadline and its saves alone.

Ten minutes of 128-byte frames is 1.9 MB a player. The generator checks every byte at the socket and
keeps a four-byte digest for the screen's check, which is 60 KB.

## Requests

- The screen stands still from a seek until its answer. Playing on would save a moment's freeze on a
  refusal, but a skip in a burst would then count from a moving place.
- A newer request replaces the last, and none queues. The player paces itself a little under the
  edge's limit, so scrubbing is never refused and the last target waits 110 ms at most.
- The first version held its hedge back for as long as the edge said anything.
  [The simulation](simulation.md) showed that an edge which cannot hear still speaks.
