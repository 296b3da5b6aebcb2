# A returning zone gives the reserve to newcomers, so the next zone's loss strands viewers

**State:** fixed
**Cost:** a node that wakes while no director is elected admits fewer newcomers until one is

An independent tester (a model) found it, and wrote this account as far as the cause.

**Trigger** Three zones' edges are full at 364 viewers, and more are waiting. West freezes for 8 s and wakes. Sixteen seconds later, with every node healthy, south is killed.

**Expected** Still 364 are admitted, and all go on within 3 s.

**Got** West's edges at once admit some 80 more. After south's loss, 39 to 53 viewers get no frame for the remaining 14 s. With west killed and restarted instead: 44 more, and 12 stranded.

**Runs** 3 of 3. Without west's fault, or without zones, all go on.

**Cause** (by reading) A woken edge admits by its old level, as `Member::lose_director` keeps `zone_level_`. `Roster::expire` keeps a dead node's `booked`, so `review_zone_levels` grants a returning node its former load again.

**How ordinary** One zone fault in a full cluster. The excess lasts until students leave.

**Fix.** There were three causes. The director now forgets a node's booking when it returns. It reviews the levels before its first answer, which used to carry the level
from while the zone was away: no reserve at all. And a node that has stalled for 1.8 s, or whose cut has healed, takes its last reported load off its own level until a director speaks.

**Test.** `ZoneLevels.AReturningNodeIsNotGrantedTheLoadThatHasLeftIt`, and `ZoneReserve.ANodeThatWakesOrRestartsNeverOffersWhatItsVictimsHaveTaken`.

**Left.** By reading: a stall of 1 to 2 s sends viewers away and keeps the node in the map. Its old level then holds until its next report, for up to 1.5 s.
