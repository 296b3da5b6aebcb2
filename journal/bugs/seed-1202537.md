# A newcomer is refused for slots long after the faults

**State:** open
**Cost:** none

Seed 1202537 found it, on two stream servers of ten slots. One of four newcomers got `no_slot`, 16 s after the last fault, and 4 s after the audience began to leave.

**Cause.** Not traced.

**Test.** None.
