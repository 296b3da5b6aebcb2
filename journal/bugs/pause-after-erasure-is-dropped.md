# In a tab that was open at an erasure, a later sitting was dropped if it ended during a stall of the store

**State:** fixed, for players that send `stamp`
**Cost:** one more round trip for such a pause

An independent tester (a model) found it, for 8 of 8 students who pressed Play 8 s after their erasure, and paused while the store was frozen.

**Cause.** The edge dated a press as early as the connection's admission allowed, and so before the erasure. It answered "erased" although it did not know.

**Fix.** A pause whose press may lie on either side gets a ticket, and its answer is dated from that. Without a stamp, a save that was held up could pass for the answer.

**Test.** `Saving.ATicketDatesThePressOfAPauseOnAConnectionThatIsOlderThanTheErasure`.
