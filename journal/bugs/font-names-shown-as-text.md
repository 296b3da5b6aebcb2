# Styling orders with a font name that is not ASCII showed as text

**State:** fixed
**Cost:** none

An independent tester (a model) found it, in trying earlier fixes. Students read `{\fn微软雅黑\fs14}` on every cue. A long group could refuse the file, and `Garc\'{\i}a` lost a letter.

**Cause.** One pattern had to match a whole group, so any order that it did not know kept the group, after much backtracking.

**Fix.** A group is split into its orders. One that cannot be LaTeX makes the group styling. A group of bare orders is styling too, unless it follows an accent. `{\alpha}` alone stays, as it is more often a formula.

**Test.** `CaptionsTest.OneSureOrderMakesAGroupStylingAndLatexStays`.
