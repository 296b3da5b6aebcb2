# About one fresh seed in 2,000 fails

**State:** partly fixed
**Cost:** none

Known from the audits before 3915fcf.

Of six failing seeds at 3915fcf, four are mended ([713866](seed-713866.md), [708142](seed-708142.md),
[711061](seed-711061.md), [703366](seed-703366.md)) and two are open ([700876](seed-700876.md),
[719281](seed-719281.md)). The share of failing seeds was not measured again. The two earlier fixes
that only a seed tests still have no scenario.
