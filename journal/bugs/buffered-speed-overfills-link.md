# Students who sped up from their buffers overfilled a stated link

**State:** fixed

**Cost:** none

Found by an independent tester (a model). Nobody was refused, the link's load reached 1.37, and viewers who only watched were let go.

**Cause.** `Admission::take_place` passed any owed request of a viewer who held a place, without comparing the new work with the booked.

**Fix.** A faster stream or a larger rendition needs room, even if it is owed.

**Test.** `AdmittingOnAStatedLink.AFasterStreamNeedsRoomEvenIfItIsOwed` fails without the fix. The script exits 0.
