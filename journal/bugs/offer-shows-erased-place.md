# An edge offered a place after it was erased

**State:** fixed
**Cost:** one more round to the store, for the first save over another viewing's place

A lead from reading, which an independent tester (a model) then showed: a viewing was admitted, the student was erased, and the first save was answered with the erased place.

**Cause.** The offer came from what the edge had read at admission. **Fix.** It asks the store before each offer.

**Test.** `Saving.AnOfferNeverShowsAPlaceThatHasBeenErasedSinceTheStart`, which failed before the fix. The script and its control exit 0.
