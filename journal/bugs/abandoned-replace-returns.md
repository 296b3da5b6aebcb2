# An interrupted `replace` was carried out by the next one, and stopped a shard

**State:** fixed
**Cost:** none

**Found by** an independent tester (a model). A `replace` was interrupted between its vote and its announcement. When another replica died later,
the next command finished the first, evicted a healthy replica, and left no quorum.

**Cause.** Paxos must adopt a proposal that may have been agreed. Nobody finished it while that was harmless, and the next command did so unchecked.

**Fix.** The vote is now `LayoutVote`, and a replica that has held an accepted proposal for one or two seconds runs it too. Whose votes are needed
follows from the proposal and not from the command: a replacement needs both replicas that stay. So an earlier proposal evicts nobody whom the quorum
needs, unless the operator passes `--accept-loss`. A vote also ends as soon as it is carried, where it waited a second for a hung node.

**Tests.** `OneFault.TheReplicasFinishAVoteThatItsCommandAbandoned` and `AnAbandonedVoteEvictsNoReplicaThatTheQuorumNeeds` failed before.
`Operations.AnAgreedLayoutOutlivesAVotersDisk` expected just this bug, a healthy replica's eviction beside a dead one. Its layout now evicts the dead one.
The script and its control exit 0.

**What is left.** If a replica dies in the seconds before the vote is finished, the shard serves with two, and replacing the dead one needs `--accept-loss`.
