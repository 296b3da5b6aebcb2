# With no quorum, victims of a brief cut went on after 3.1 s

**State:** open
**Cost:** none

Seed 77019221 found it. One of two edges heard nothing for 0.73 s, while the store had no quorum and a stream server was dead. Five viewers had no frame for 3.02 to 3.14 s.

**Cause.** By one viewer's record: a routine save was on its way as the cut began, and the victim's save came behind it. Each took a second to get `no_quorum`, and only the second could send the viewer back.

**No fix was tried.** The edge could answer both with the first verdict, but [an old answer has sent viewers back wrongly](old-no-quorum-answer-sends-back.md).

**Test.** `KnownBug.AVictimsSaveWaitsBehindAnEarlierOneWithNoQuorum`, which replays the seed under other shifts until the bug shows, as it does in about two of three.
