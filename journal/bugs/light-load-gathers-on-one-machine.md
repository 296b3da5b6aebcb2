# Under a light load, all edges gather their streams on one machine

**State:** open

**Cost:** that machine's failure or stall meets nearly every viewer, and its network carries all the streams while the others' are idle

[A rehearsal on separate machines](../a-night-on-half-idle-networks.md#the-rehearsal) showed it. Two machines ran 100 stream servers each, and one of them sent 98% of the bytes. No promise was broken.

**Cause,** by reading. While loads are under 20%, an edge [gathers its streams on a few servers](../sleeping-links.md). When it needs one more, all empty servers rank alike in `ServerLinks::pick`, so the first in the order of addresses wins.
That order is the same on every edge, and the servers of one machine are neighbours in it. With one server a machine, or a mean load over 20%, the streams spread.

**A cure to try.** Break such ties by a hash of the edge's and the server's names.

**Test.** None fails in CI.
