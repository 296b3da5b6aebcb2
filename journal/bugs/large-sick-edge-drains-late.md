# A sick edge with 9,000 viewers still had 3,900 after 20 s

**State:** fixed

**Cost:** the other edges greet a large sick edge's viewers faster: 1,500 a second for 9,000, where it was 500

An independent tester (a model) made an edge of release night's size stutter beside three empty ones. It was taken out after 7 s, and a quarter of its viewers still lost the rate after 20 s, where 5% are allowed.

**Cause.** It was paced like a planned drain, at 500 viewers a second.

**Fix.** It spreads its offers over 6 s at most, as a severed edge does over 4 s. In one run of the tester's script the edge was empty at 20 s, and 25 of 8,752 viewers lost the rate in a window that ended later.

**Test.** `Mover.OffersASickEdgesViewersWithinSixSecondsHoweverManyTheyAre` fails without the fix.
