# K19: refusals are late when newcomers come faster than an edge shakes hands

**State:** open

**Cost:** none

Found by the overload benchmark. At 200 newcomers a second on a full edge, 50 refusals took over 500 ms.

**Cause.** A refusal needs a handshake, and those get about a fifth of a busy edge's time.

**Fix.** None. We tried four times that allowance in each turn of the loop. `edge-half-processor --tls --limit 1500`, which is 180 newcomers a second on half a core, one run each:

| | Late answers | Rate violations | Let go |
|---|---|---|---|
| As it is | 1,878 | 0 | 0 |
| Four times the allowance | 1,621 | 1,625 | 213 |

The time can only come from those who play. Keeping more of the core free would move the limit, but newcomers can come at any rate, and closing a connection unanswered gives no time to retry.

**Test.** `KnownBug.RefusalsAreLateWhenNewcomersComeFasterThanHandshakes` is expected to fail. Late refusals are all that it allows. Those who were playing keep every promise, and continue on time after the rush.
