# A newcomer is refused for slots long after the faults

**State:** open
**Cost:** none

Seed 1202537 found it, on two stream servers of ten slots. One of four newcomers got `no_slot`, 16 s after the last fault, and 4 s after the audience began to leave.

**Cause.** Not traced, as it does not replay. The seed passes on the present code, and in an unoptimised build of 814eb849, which recorded it. Of 1,029 new seeds in the same weather, none failed.

**Test.** None.
