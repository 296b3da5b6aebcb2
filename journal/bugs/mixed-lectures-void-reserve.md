# Equal edges with light and heavy lectures kept almost no reserve

**State:** fixed
**Cost:** a new field in an edge's report

An independent tester (a model) found it. One edge had a class on a light lecture, and the other a few heavy viewers. Newcomers filled both to 0.91, and after one crash 56 of 161 screens stood still.

**Cause.** Each edge counts its room in viewers like its own, and the director pooled those counts as if they were one unit.

**Fix.** An edge also reports the size of its processor and link, and what one of its viewers takes of each. The director measures every edge in the cluster's average viewer.
Where all audiences are alike, that changes nothing. A fixed standard viewer was dropped on paper: on unequal machines it may be short of another resource than the real ones are.

**Test.** `Roster.EqualEdgesKeepEqualReservesWhateverTheirViewersWatch`, which failed without the fix.

The script and its control exit 0.
