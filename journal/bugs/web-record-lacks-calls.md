# The web player's record does not show an edge's call to ask again

**State:** open
**Cost:** `audit.py --web` can blame a retry that an edge asked for

An independent tester (a model) found it in [the audit's](../audit-checked.md) `restless`. One web player retried after 1.34 s when told 2.84 s, and after 0.32 s when told 2.19 s.

**Cause.** The player ends its wait at `ask_again`, as the protocol says, but `web/headless/recorder.ts` writes no `called` row. The first retry came within a millisecond of calls to two other players.

**The second is not traced.** No other player was called then, and it came 10 ms before the student's stop. Without the row, the record cannot tell a call from a fault of the player.

**Test.** None.
