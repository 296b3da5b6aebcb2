# A start is late when a stream server and then its edge go deaf

**State:** open
**Cost:** One first frame after 683 ms

Seed 4401491 found it. The play came at 5.893 s, a stream server went deaf at 6.000 s and the edge at 6.252 s. Viewers were 40 ms away, and nodes 10 ms apart.

**Cause.** Not traced.

**Test.** None.
