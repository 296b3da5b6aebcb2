# A newcomer is refused for slots long after the faults

**State:** not reproduced
**Cost:** none

Seed 1202537 found it, on two stream servers of ten slots. One of four newcomers got `no_slot`, 16 s after the last fault, and 4 s after the audience began to leave.

**Cause.** Not traced, as it does not replay. The seed passes on the present code, and in an unoptimised build of 814eb849, which recorded it. Of 1,029 new seeds in the same weather, none failed.

It passes at 5760d7eb too. [Seed 1402757](seed-1402757.md) had the same servers, the same refusal and nearly the same time, and its cause is mended. That this one had that cause is a guess.

**Test.** None can expect it, as no known run shows it. Every random seed fails if a newcomer is refused after the faults.
