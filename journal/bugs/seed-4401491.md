# A start is late when a stream server and then its edge go deaf

**State:** not reproduced
**Cost:** One first frame after 683 ms

Seed 4401491 found it. The play came at 5.893 s, a stream server went deaf at 6.000 s and the edge at 6.252 s. Viewers were 40 ms away, and nodes 10 ms apart.

**Cause.** Not found, as it no longer shows. The faults were rebuilt with those times and distances, two to four edges, two or three servers, and twelve plays in the 140 ms before the first fault. No start in 119 such runs took over 480 ms.
The seed's own commit was not run again, so it is not known which change mended it, or whether the seed had a third ingredient.

**Test.** `Coincidences.AStartIsOnTimeThoughAServerAndThenAnEdgeGoDeaf` keeps twelve such runs. It has never failed.
