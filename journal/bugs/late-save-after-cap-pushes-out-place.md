# Two late saves from before the cap brought a left place back

**State:** fixed

**Cost:** none

An independent tester (a model) repeated a viewing's last two saves after 73 later viewings. Its place came back, and pushed out a real one. One such save was harmless.

**Cause.** Only a viewing with no row was checked against the floor. The first save made a hidden row, and the second moved that.

**Fix.** A viewing whose row is hidden is checked too.

**Test.** `Cap.NorDoTwoSuchSavesInARow` fails without the fix.
