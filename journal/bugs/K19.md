# K19: refusals are late when newcomers come faster than an edge shakes hands

**State:** open

**Cost:** none

Found by the overload benchmark. At 200 newcomers a second on a full edge, 50 refusals took over 500 ms.

**Cause.** A refusal needs a handshake, and those get about a fifth of a busy edge's time.

**Fix.** None tried.

**Test.** `KnownBug.RefusalsAreLateWhenNewcomersComeFasterThanHandshakes` is expected to fail.
