# Headers that came in pieces passed their limit

**State:** fixed

**Cost:** none

Found by an independent tester (a model). 160 MB of headers were answered with 200, and the edge grew by 473 MiB.

**Cause.** Beast's `header_limit` bounds only what one call leaves unparsed.

**Fix.** `LimitedParser` counts the bytes of the whole head, and shows Beast only what is left of the 16 KiB.

**Tests.** `HttpLimits.HoldForHeadersWhoseReadsEndInsideTheNextName` and `HoldForTheHeadToTheByte` failed before the fix. The
script and its control exit 0.
