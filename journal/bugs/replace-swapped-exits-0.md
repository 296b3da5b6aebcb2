# `replace` with its arguments swapped reported success

**State:** fixed
**Cost:** none

**Found by** an independent tester (a model). `replace SPARE REPLICA` exited 0 and changed nothing.

**Cause.** "NEW has a seat and OLD has none" was taken for a second run of a finished command.

**Fix.** That is believed only if NEW was seated alone, as a replacement is, and OLD is silent or has a disk that once served. Otherwise the command refuses.
If both hold, a slip still looks like a second run, since a layout does not record whom a member replaced.

**Tests.** `Operations.AFinishedReplacementIsToldFromOneWithItsArgumentsSwapped` failed with only the first of those two checks. A case in
`Operations.MistakesAreRefusedAndChangeNothing` was written with the fix. The script and its control exit 0.
