# `halt` messages grew the edge without bound

**State:** fixed

**Cost:** none

Found by an independent tester (a model). Sixteen connections that sent 195 halts a second added 150 KB a second.

**Cause.** A stream kept every halt's frame until it passed it.

**Fix.** A halt is kept under its viewer, and goes with the viewer's next halt or departure.

**Test.** `Conduct.OnlyAViewersLatestHaltIsKept`, which sees kept halts by the messages that they cut short. It failed before the fix. The script and its control exit 0.
