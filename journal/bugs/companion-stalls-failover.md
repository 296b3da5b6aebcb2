# One viewer who ignored a `ticket` stalled all companions at a failover

**State:** fixed

**Cost:** A victim who gets a ticket has only what is left of their 300 ms to save again, and is otherwise detached and recovers alone

Found by an independent tester (a model). The companion's frames stopped for about 700 ms at each kill of the stream server.

**Cause.** After a ticket the victim still counted as waiting for the store, which is given 1.2 s.

**Fix.** Each victim has 300 ms of their own. The store's time for a first ticket is added, and nothing else. Saves after that time no longer move the one that is waited for.

**Test.** `Companions.OneWhoIgnoresATicketDelaysNobody`, `OneWhoKeepsAskingForTicketsDelaysNobody` and `OneWhoKeepsSavingDelaysNobody`. All failed before the fix; the last two are ways to the same stall that I found by reading. The script and its control exit 0.

Starting the stream for those who are ready, and another for the rest, would be wholly independent. I rejected it on paper, as a slow store would then split every class.
