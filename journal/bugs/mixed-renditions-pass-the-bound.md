# An audience in three renditions passes the tightest bound on streams

**State:** open
**Cost:** none

Found by an independent reader of the documents (a model). `steady-study` with a third of its viewers in each rendition needs 6.7 streams for 100, against 6.5.

Messages of twelve frames made it worse. With a fifth of that audience, dealt out in turn, they took it from 16.3 streams for 100 to 17.0, against 14.6 (simulated, one seed).

**Cause.** Viewers merge only within a rendition, and three audiences of P/3 need √3 times the streams of one of P.

**Fix.** None. The planner is within 11% of its floor on that load, and the bytes that the streams carry are the same as in one rendition. Only a better planner could mend it.

**Test.** `KnownBug.AnAudienceInThreeRenditionsPassesTheBoundOfStudy` is expected to fail. It also checks that the excess is under 15%, that the most watched rendition keeps the bound for its own number, and that nobody is refused.
