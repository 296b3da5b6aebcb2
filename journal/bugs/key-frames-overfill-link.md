# A merged class on a slide loses the rate at every key frame

**State:** open

**Cost:** none

Found by an independent tester (a model). On a stated 50 Mbit/s, 53 to 63 of 70 viewers lost the rate at the socket, with under half of the link booked. 41 viewers kept it.

**Cause.** A slide's bytes are nearly all in its key frames. Viewers are booked by their mean, but a class gets each key frame at one moment.

**Fix.** None was built, for want of time. On paper:

| Way | Fault |
|---|---|
| Book each viewer by the largest frame | A link would hold a quarter to a seventh as many viewers of slides, merged or not |
| Refuse one who joins a large class | Classes also grow by merging |
| Let the planner keep large classes apart by the time that their key frame takes | Probably right. It needs the frames' sizes, and costs streams against the fraction |

**Test.** `KnownBug.AClassOnASlideOverfillsALinkAtEveryKeyFrame` is expected to fail.
