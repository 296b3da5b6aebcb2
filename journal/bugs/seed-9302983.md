# A viewer of a deaf edge goes back although the store has a quorum

**State:** open
**Cost:** one viewer repeats frames

Seed 9302983 shows it in 0.5.0, and still did when an edge that hears nobody had begun to count as severed.
A stream server freezes at 16.9 s. From 17.4 s an edge can send but not receive. At 18.5 s one of its viewers goes back.

**Cause.** Not traced. By reading, the edge still tells players `no_quorum` while its witnesses are silent, and a stalled one acts on that by itself.

**Test.** None but the seed.
