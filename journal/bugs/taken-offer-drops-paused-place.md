# Taking an offer in a pause left no way back

**State:** fixed
**Cost:** one save

An independent tester (a model) showed it. The place that the student left was neither stored nor offered.

**Cause.** Another device had replaced it, and an acknowledged pause is not saved again.

**Fix.** Taking an offer saves it again. The C++ player has no offers.

**Test.** "taking an offer in a pause keeps a place that another device had replaced" in `web/test/places.test.ts`.
