# A key of the operator's own that looks cut short stops an upgraded node

**State:** a limit. Otherwise partly fixed
**Cost:** an upgrade step

An independent tester (a model) found it, in trying the latest fixes. It is the price of [refusing cut keys](cut-key-file-taken.md). The changelog now has the step, and the error names the line to add.

**Why it stays.** Such a key and a generated one that was cut can be the same bytes, so a node that starts cannot take one and refuse the other.

**Test.** `Tokens.KnownBugAnOwnKeyThatLooksCutShortIsRefused`. `Tokens.AKeyThatIsCutShortIsRefusedThoughItsLineEnds` shows that the step works.
