# A premiere on edges that have just started can move over a twentieth of the viewers

**State:** fixed
**Cost:** A few more handovers than intended. Nobody was refused or detached, and no promise broke

With 1,920 viewers on 32 simulated edges, four seeds gave 105, 100, 82 and 90 offers of a handover. The limit is 96.
The first seed kept to it in builds from shortly before be15901e. The others were not run on those.

**Cause,** in part. From 35 to 48 of the offers come before the herd does. Equal edges then state rooms from 72 to over 200, as a light load says little about the price of work.
Shares follow the rooms, so the edges that have measured theirs probably count as crowded.

**No fix was tried,** as it was found after the code was frozen.

**Test.** `KnownBug.AHerdOnYoungEdgesMovesOverATwentiethOfTheViewers` has the limit of 96, and is too slow for the sanitizers' build.
Until it is mended, `Calm.AHerdOnThirtyTwoRoughEdgesIsAdmittedAndSetsOffNoStorm` allows a fifteenth, which is 128.

**Later.** [Weighing readings by booked work](freeze-raises-room.md) alone gave 80, 91 and 65 offers. Counting room only up to twice the mean, and not three times, gave 41, 56 and 50, but overloads a small edge beside a large one.
An edge trusts its price only from half of its room. So shares are now equal until the smallest would be half full. That gives 42, 62 and 47, and the test allows 96 again.
