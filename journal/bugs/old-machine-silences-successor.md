# A replica's old machine booted once, and its successor never counted again

**State:** fixed
**Cost:** protocol: an answer to a follower carries the crash vector

**Found by** an independent tester (a model). The old machine of an address dialled out for 3 s. Nothing showed until another replica died, and
then the shard saved nothing while `status` said that it had a quorum.

**Cause.** The old process's hello replaced the successor's incarnation at both peers, and a replica said hello only until it was first known.

**Fix.** A process first calls its own advertised address, and stays out while another answers there. If it cannot reach that address within 200 ms it goes on.
For that case, a serving replica tells each follower under which name it knows it, and a displaced one starts anew. Saying hello again would not do,
since the other process may have voted.

**Tests.** `OneFault.AnOldMachineLeavesTheSeatToTheProcessAtItsAddress` and `AReplicaThatAnOldMachineDisplacedTakesItsSeatAgain` failed before. The script and its control exit 0.
