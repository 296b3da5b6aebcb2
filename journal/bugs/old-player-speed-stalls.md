# A player that sped up from its buffer without a yes stood still for good

**State:** a limit of the player of 0.3.1. Otherwise fixed in today's players. Open for those of 3915fcf

**Cost:** A faster speed waits for the edge's answer, and is dropped if no edge is in reach. After one is chosen in a pause the buffer does not fill

Found by an independent tester (a model). Players of 3915fcf chose speed 2 on an edge whose link was nearly booked. When their buffers ended, 5 of 12 stood still, asking for ever for a speed that the link could not carry.

**Cause.** The player showed the change first and asked afterwards. Today's players did the same as victims, when a booking had no answer in 420 ms, and in a pause.

**Fix.** Both players remember the last speed that was admitted. They neither play nor claim to be owed a faster one until it has been admitted too.At first a resume that was refused its faster speed asked for it again for ever, and on real processes 33 of 36 students waited so. It now goes on at the old one.
The wait made seed 223 fail. A player holds a late admission back until its first frame proves the edge, and did so for bookings too, which bring none. The 420 ms had hidden it. A booking's admission is now taken at once.

**What no edge can mend.** No message makes a player of 3915fcf give a speed back. In the script all of them together ask for more than the link's rate. So an edge can refuse them, or
[degrade everybody](buffered-speed-overfills-link.md), or say `admitted` and send at half the speed, which is a wrong answer. It refuses them, and only once the reserve is used too. A reload or a lower speed ends it.

**Test.** Three scenarios about a faster speed, and one about a late booking, in `tests/scenarios/refusals.txt` fail without the fix. `KnownBug.APlayerThatSpeedsUpWithoutBookingIsLeftWithNoFrames` is expected to fail, and the script still exits 1.
