# Figures for teachers, and summaries for support

## The problem

A student had no frame for 21 s, and no node could show it. Teachers could not see what was watched. Both need to know what screens did, and an edge
knows only what it sent: the buffer absorbs pauses, rewinds and short outages. Only the designs in bold were built.

## Who tells

| Design | Verdict |
|---|---|
| The edge counts the frames that it sends | It misses every rewind that the buffer serves, and counts what arrives in a pause |
| The edge infers from saves and their times | A seek's origin is never saved, and a pause looks like a freeze |
| A message of its own | A message costs 11 µs, whatever it holds |
| **Saves carry the runs of frames that were shown, and the waits** | No new message. An edge with no studio does not ask for it |

A report is never repeated, so nothing counts twice. A student who gives up may never save again, so requests say how long the screen has waited.

No edge can tell that a viewing has ended, as a closed connection may be a move. So none tries. Each report takes one leaver off the span where the last
ended, and puts one where it ends itself. The sum over all edges is where viewings ended, in any order of arrival.

Five students are counted by 16 bits of a hash each, which are dropped at the fifth. The rule was first for a lecture in a course, to keep the part of a small class's plot where they leave.
But once four students had looked at the first seconds, the rest of the plot was the fifth's own rewinds and stop. So each span now counts its students, and is blank below five.
The figures below are from before that.

An erasure at first left those 16 bits. It now reads every lecture's figures, as no list says what a student watched once their summaries have expired. That was not timed with many lectures.
A mark that another student shares goes too, which keeps a span blank for longer, so [marks were lengthened](bugs/erasures-blank-others-figures.md). Four bits would have needed no erasing, but then five students show as five only half of the time.

Two readings could still differ by one student, until [changes too needed five](bugs/K30-two-readings-show-one-student.md).

## Where it is kept

| Design | Verdict |
|---|---|
| In the position store | More writes for the one role whose data cannot be recomputed |
| On each edge's disk | A dead edge takes the evidence of its death along, and an erasure must reach every disk |
| An object for each student | 1,500 writes a second on release night |
| **Batches that are written once, and later filed by lecture, and by hour for 64 groups of students** | One write for each edge in 10 s. A lecture's object names the last batch of each sender, so crashes and rivals add nothing twice |

Filing takes a write for each lecture, however many batches wait. The first version decoded all that it filed, and so took only 16 MiB at a time. Made-up batches of 90,000 viewers on 9,400 lectures, in a folder, one run each on two cores of a busy machine:

| | Batches | Filed in | Peak memory |
|---|---|---|---|
| Decoded | One minute, 12 MB | 44 s | 153 MiB |
| **Kept encoded** | Five minutes, 61 MB | 31 s | 149 MiB |

The first would have fallen behind for good at twice that load. Lectures are filed one after another, so a distant bucket takes longer. That was not measured.

## Agreement and cost

`convoy load` replayed 140 s of `steady-study` at 0.15, 3,103 students, on a stored lecture of 20 minutes with frames of 57 bytes. Two edges, TLS, four AMD EPYC cores for everything.
The figures were compared with the trace itself, played at exactly its nominal rate.

| | Teacher's total | The trace's | Worst minute | Mean error of a 5 s span |
|---|---|---|---|---|
| Watched, in spans | 62,057 | 62,243 | 0.4% | 0.3%, at worst 0.7% |
| Rewound | 969 | 969 | 2.2%, or one of 46 | 7% |
| Left | 3,103 | 3,103 | 1.6% | 8% |

Steering moves a real screen by seconds against the trace, so a rewind can land in the next span. Against the players' raw events, a test holds every span to 2%.

That was later traced for "left", with 1,000 students who each watched for 70 to 100 s of a lecture of 8 minutes. In all 93 spans that were shown, the teacher's figure equalled the number of screens that really ended there.
Both differed from the trace at its nominal rate by 7.2%. Screens ended 0.29 s from their nominal place on average, and 2 s at most, which put 57 students into a neighbouring span. So the error is the reference's.

Shares of the edges' samples in `perf`, about 21,000 in one run each:

| Reports of steady play | The log and its delivery | Decoding all of players' messages |
|---|---|---|
| In every save | 0.55% | 2.38% |
| **In every fourth** | 0.29% | 2.03% |

From the difference, decoding the remaining reports takes about 0.2%, which makes 0.5% in all. `convoy bench` has no studio, so its figures leave this out.
