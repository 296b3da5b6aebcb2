# About one fresh seed in 2,000 fails

**State:** partly fixed
**Cost:** none

Known from the audits before 3915fcf.

All six seeds that failed at 3915fcf are mended: [713866](seed-713866.md), [708142](seed-708142.md),
[711061](seed-711061.md), [703366](seed-703366.md), [700876](seed-700876.md) and [719281](seed-719281.md).
A sweep of 3,000 fresh seeds at 5b8c30e found one more, [106592](seed-106592.md), which is mended too.
At 3c86032, the 6,400 seeds from 120,000 all passed, and [1582](seed-1582.md) failed. At f829736, seeds 0 to 6,399 pass.
The two earlier fixes that only a seed tests still have no scenario.
