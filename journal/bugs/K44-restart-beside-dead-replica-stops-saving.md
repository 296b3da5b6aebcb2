# With one of three replicas dead, an orderly restart of another stopped the shard

**State:** fixed for an orderly stop. [A crash has no fix](K9.md)
**Cost:** one of three stops voting at SIGTERM, 1.5 s before it exits

An independent tester (a model) found it. One replica was killed. Another got SIGTERM and started again on its sound disk, and "continue" was still refused after 30 s.

**Cause.** The one that restarted could not know that its disk still had the writes which it shared only with the dead one.

**Fix.** At SIGTERM it stops voting, and asks one serving peer, its *heir*, to copy all that it holds. The heir remembers that, in memory alone, and tells the next incarnation that it hears of. That one then needs no other peer.

[The first attempt lost saves](stale-heir-loses-saves.md), as both peers were heirs. With one, every start that serves has made itself known to the heir: it used either the heir or both peers. So no run can come between unnoticed.

It waits for both peers as before if the heir has restarted, if copying took longer than the 1.5 s, if its own disk is lost, if it had cast [a vote on the layout](open-vote-stops-orderly-restart.md) that the heir had not, or if the shard has yet to agree on a retention period.

**Tests.** The three of `OrderlyStop`. `Storm.NoCutLogHungDiskOrOrderlyStopLosesAPosition` draws such stops beside old disks, and catches an heir that does not copy.
