# A paused picture has a connection of its own

## The problem

Students pause to read. A pause soon after a start kept the 480-pixel picture, since only playing frames raised the rendition.
A pause just after a far seek showed nothing, since no frame counted as on the screen yet. Slides of 633 kbit/s took 16 to 20 s to
sharpen on a clean 5 Mbit/s link, and Play or a change of speed went back to the smallest size.

## Where the sharp picture comes from

| Option | Verdict |
|---|---|
| An image over HTTP | An edge would have to read frames, outside every slot. Not built |
| A paused seek of the viewing | It ends the stream and drops the buffer, which a slow link needs most. It also needs a viewing, so scrubbing before the first play would take a ticket. Not built |
| **A second connection, for one frame** | Chosen. The viewing's rules, which both players share, stay as they are |

It costs a handshake and a slot for a moment, at each pause of a student whose picture is too small. No release night has been measured with such players.

The picture's transfer also measures the link. If that can carry the rendition, Play goes on in it and asks for no lead-in, which would
take another 250 ms at 5 Mbit/s. A refusal plays the buffer instead.

## Stepping up

The core in Node.js, on `convoy net clean,rtt=40,down=5,up=5,queue=100`, from twelve places between two key frames. The slides have renditions of 82, 222, 399 and 633 kbit/s.

| Change, each on top of the last | Seconds from Play to the sharpest |
|---|---|
| None | 16.2 to 19.8 |
| The allowance for losses shrinks on a link with no jitter, and the cushion grows from the start | 3.6 to 5.5 |
| Slides may step between key frames | 2.2 to 4.8, and once 5.3 with a queue of 250 ms |
| A step's own burst is a probe | 2.0 to 3.6, and at most 3.7 with queues of 50 and 250 ms |

The old allowance was capped by the cushion, which the key frames themselves had raised, so a clean link paid for losses that it never had.
In Chromium the last design took 1.9 to 3.8 s, from nine places. Jitter is measured as the page sees it. With the whole machine overloaded, the third design took up to 8 s in Chromium, or longer, and froze for up to 0.5 s.

The camera's lecture is served no worse (`benchmarks/links/run.sh --players node --faults '' --sittings 4 --seed 201`, 11 minutes a cell):

| Link | Frozen before, after | kbit/s before, after | Starts and seeks within 500 ms, of 12 |
|---|---|---|---|
| `fibre` | 0, 0 | 934, 955 | 12, 12 |
| `wifi` | 0, 0 | 894, 913 | 12, 12 |
| `mobile` | 0.14%, 0 | 778, 783 | 11, 10 |
| `weak` | 0, 0 | 480, 467 | 6, 6 |

With the seed 101 and only the first change, `mobile` went from 0.16% frozen to none, and from 818 to 777 kbit/s.

The test of a link that slows down had never left the smallest rendition, so it had never tested a retreat. Once it did, the picture froze for 2.9 s.
The player now also retreats when two probes running are below the rendition's rate, which leaves 1.5 s.

## The main job afterwards

`benchmarks/edge/run.sh CONVOY night`, alternately at `51411b2`, before these changes, and `d5f2c22`, with seeds 61 to 63 on eight cores of a shared virtual machine.
Edges and stream servers took 325, 410 and 346 µs for a viewer-second before, and 393, 356 and 391 after. The generator's cost rose and fell with them, so we take the difference
for the machine's. Streams were equal, and no run had a violation. Its lectures have one rendition, so it does not price a paused picture's handshake and slot.
