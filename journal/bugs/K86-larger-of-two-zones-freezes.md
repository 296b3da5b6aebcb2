# Of two zones, the one with most replicas freezes, and its viewers go back late

**State:** open
**Cost:** none

K86, which the testers of zones (models) found before 0.5.0. They saw waits of up to 3.2 s, where promise 4 allows 3. Going back is right, as [the quorum is gone](severed-or-alone.md).

**In simulation** the wait grows with the edges. With five replicas, the slowest of 50 viewers went on after 2.3 to 3.2 s with three edges, and after 2.5 to 2.8 s with four. With seven, of which five froze, it took up to 3.8 s, and once 5.6 s with three replicas.

**Cause.** Not traced. Probably the search past frozen edges and the wait for a save that must fail add up. No fix was tried.

**Test.** `KnownBug.TheViewersOfTheLargerOfTwoZonesGoBackLate`, which takes 3.8 s of simulated time to recover. It also checks that all go back once, and play on with no wrong frame.
K86's other half, a start that is refused once when two zones of three are dead, has `KnownBug.TheLastZoneRefusesItsFirstNewcomerOnce`.
