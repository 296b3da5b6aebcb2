# Edges give new streams to a server that keeps stalling

**State:** open
**Cost:** those viewers are interrupted if a later stall lasts about 700 ms

[Simulated stalls](../refusals-with-room.md#stalls) showed it.

**Cause.** A server is suspect only until 40 ms after its silence has ended.

**Attempt.** [Putting it last for 10 s](../../experiments/unsteady_servers/README.md) cut interruptions from 152 to 61, but a test of a rush then had rewinds. It has not been tried since.

**Test.** `KnownBug.AServerThatHasJustStalledGetsNewStreams`.
