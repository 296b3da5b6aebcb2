# A returning zone gives the reserve to newcomers, so the next zone's loss strands viewers

**State:** open
**Cost:** none

An independent tester (a model) found it, and wrote this account. No fix has been tried.

**Trigger** Three zones' edges are full at 364 viewers, and more are waiting. West freezes for 8 s and wakes. Sixteen seconds later, with every node healthy, south is killed.

**Expected** Still 364 are admitted, and all go on within 3 s.

**Got** West's edges at once admit some 80 more. After south's loss, 39 to 53 viewers get no frame for the remaining 14 s. With west killed and restarted instead: 44 more, and 12 stranded.

**Runs** 3 of 3. Without west's fault, or without zones, all go on.

**Cause** (by reading) A woken edge admits by its old level, as `Member::lose_director` keeps `zone_level_`. `Roster::expire` keeps a dead node's `booked`, so `review_zone_levels` grants a returning node its former load again.

**How ordinary** One zone fault in a full cluster. The excess lasts until students leave.

**Test.** `tests/open_bugs/core/returning-zone-gives-reserve-away`, which is expected to fail.
