# A retired key came back when two commands ran at once

**State:** fixed

**Cost:** none

Found by an independent tester (a model). Both commands exited 0, and one key stayed.

**Cause.** Each read, changed and renamed the file with no lock.

**Fix.** `create`, `rotate` and `retire` lock the key folder.

**Tests.** `KeyFolder.LosesNoChangeThatIsMadeBesideAnother` failed before the fix.

**Scripts.** `retired-key-comes-back` exits 0, and its control 0.
