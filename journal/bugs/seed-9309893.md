# One simulation reports a wrong "continue"

**State:** open
**Cost:** none

Seed 9309893 found it at 69cf4110, and still fails at 554a60c0. The checker may be taking one lecture's late save for another's. It is untraced, and has no test.
