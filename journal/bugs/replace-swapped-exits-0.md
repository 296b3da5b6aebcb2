# `replace` with its arguments swapped reported success

**State:** fixed
**Cost:** one more field in a layout. A `replace` whose layout an earlier release stored is refused when run again, though it has taken effect

**Found by** an independent tester (a model). `replace SPARE REPLICA` exited 0 and changed nothing.

**Cause.** "NEW has a seat and OLD has none" was taken for a second run of a finished command.

**Fix.** A layout records whom each member replaced. A second run is believed only if that is OLD, and OLD is silent or has a disk that once served.
Otherwise the command refuses. The first fix asked only whether NEW had been seated alone, so a slip with a silent or retired spare still exited 0.

**Tests.** `Operations.AFinishedReplacementIsToldFromOneWithItsArgumentsSwapped` has each of these slips. A case in
`Operations.MistakesAreRefusedAndChangeNothing` was written with the fix. The script and its control exit 0.
