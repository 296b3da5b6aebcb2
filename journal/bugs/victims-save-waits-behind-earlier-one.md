# With no quorum, a recovering viewer's save waited a second behind an earlier one

**State:** fixed
**Cost:** the earlier save gets no answer

Seed 12 found it. A viewer sought just before a failed handover, while the store had no quorum, and had no frame for 3.04 s.

**Cause.** An edge wrote one save of a viewing at a time. The one that came with the recovery waited for the earlier one's `no_quorum`, and then took a second of its own.

**Fix.** Rows merge in any order, so a recovery's save is written at once. [Seed 77019221](seed-77019221.md) is a like case, with a fix of its own.

**Test.** Seed 12 of `Random/Seeds`, which failed before.
