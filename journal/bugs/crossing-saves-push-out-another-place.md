# Crossing saves can push out another place than the rule says

**State:** open

**Cost:** when a student's fifth real place comes among saves that cross, the one that gives way may not be the fullest browser's oldest. Four are still offered, and `export` has the fifth

Race 93004842 of `Ownership.NoOutageLosesAPlace` found it, and shows it at bb8eaa1d too. Fourteen viewings of one student began within 0.13 s, through three edges. The judge reports "save 1 … is lost".

**Cause.** Inferred from the rows, and not traced on each replica. The place's note says that it had been pushed out more than once, although the last answer before had no such note. So replicas chose it among places that no quorum ever showed, and such a note [gives way first](pushed-out-place-returns.md).

Seven of 100,000 later races end alike, with such a note on the missing place: 95003168, 95012531, 95012665 in two kinds, 95016288, 95016302 and 95017764. All are of the kinds with outages of replicas.

**Fix.** None tried.

**Test.** None but those races. The races do not excuse it.
