# About one fresh seed in 2,000 fails

**State:** a tally. Each seed has its own file and state
**Cost:** none

Known from the audits before 3915fcf.

All six seeds that failed at 3915fcf are mended: [713866](seed-713866.md), [708142](seed-708142.md),
[711061](seed-711061.md), [703366](seed-703366.md), [700876](seed-700876.md) and [719281](seed-719281.md).
A sweep of 3,000 fresh seeds at 5b8c30e found one more, [106592](seed-106592.md), which is mended too.
At 3c86032, the 6,400 seeds from 120,000 all passed, and [1582](seed-1582.md) failed. At f829736, seeds 0 to 6,399 pass.
At about 4289cdd, 3 of the 20,000 seeds from 300,000 failed, and 2 of their 400 shortage seeds. [305122](seed-305122.md), [305371](seed-305371.md) and [319400](seed-319400.md), which has the cause of 313003, are mended. [318333](seed-318333.md) is open.
At 99e1246, 4 of the 10,000 from 320,000 failed, and none of their 200 shortage seeds. [Three had one cause](seed-320563.md), which is mended, and 322481 is the mended cause of [K21](K21.md).
At c475f0f, 3 of the 20,000 from 800,000 failed. [807981](seed-807981.md) is mended, and [800194](seed-800194.md) and [813074](seed-813074.md) are open.
At e8b29033, 2 of the 20,000 from 900,000 failed, and none of their 400 shortage seeds: [909171](seed-909171.md) and [917191](seed-917191.md), which are traced and open.
At 338fd5d5, [6 of 20,000 failed](../last-check-0.5.0.md).
The two earlier fixes that only a seed tests still have no scenario.

Those that are called open above, 318333, 800194, 813074, 909171 and 917191, have all been mended since, as their files say. At 0.5.0, [two](seed-9302983.md) [more](seed-9309893.md) of 20,000 failed, and no later sweep of that size is recorded.

**Test.** None can expect a share of seeds to fail: it would take hours, and any change in what nodes send gives each seed another run. A seed that stays open gets an expected failure of its own, as 719281 has in `KnownBug.TheWindowAfterABurstFromASuccessorIsTooSlow`.
