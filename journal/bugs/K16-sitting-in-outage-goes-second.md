# A sitting within an outage stayed behind an older place

**State:** partly fixed
**Cost:** an optional field, `follows`, in `save`

An independent tester (a model) showed it. "Continue" began at the place of the device that had played earlier.

**Cause.** Only a ticket proved that a viewing had played after the first place was saved, and a paused player takes none.

**Fix.** Knowing of a save while playing proves it too. The web player names the first place that it knew of, and overtakes it unless it has moved.

**Test.** `Saving.APauseOvertakesThePlaceThatItsPlayerKnewOfAndNoLaterOne`, and "a pause within an outage goes before the place that the page knew of".

**Left.** A page that was itself loaded in the outage knows of no place, and nor does the C++ player. Only clocks could order those, and a wrong one would put an older place first. Both places are kept.
