# Zones that keep their students near take more streams than promise 5 allows

**State:** open
**Cost:** streams. Simulated, `brief` takes 24.9/√P against 17, and `study` 11.9 against 8

`convoy sim --zones 3 --students 45,30,25` shows it.

**Why no fix can work.** Viewers share a stream only on one edge, and listed students must use their own zone's. So each zone is an audience of its own.
Streams grow with the root of an audience, so shares of 45, 30 and 25% take up to √0.45 + √0.30 + √0.25 = 1.72 times as many.
Merging them as one would send about two thirds of the viewers to another zone, which listing exists to prevent.

**Test.** `KnownBug.ListedZonesPassTheBoundsOfOneAudience` is expected to fail. It also checks that nobody is refused, that each zone's students alone keep the bound for their own number, and that the three zones together keep the sum of those bounds.
They take 91% of it with `brief`, and 73% with `study`.
