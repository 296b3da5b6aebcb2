# Orderly stops showed as trouble

**State:** fixed
**Cost:** a replica or director takes 1.5 s longer to stop

An independent tester (a model) found it. A replica or director that got SIGTERM was listed as down, and so was a stopped edge after a change of director.

**Cause.** Replicas and directors stopped without saying that they were leaving, and etcd's record did not keep that word.

**Fix.** Both say so and stay for the shortest drain, and the record keeps it. Mending the record alone left the script failing. A shard without a quorum is still a trouble.

**Test.** `Membership.AnEdgeThatLeftInOrderIsNoTroubleForTheNextDirector`. It failed with the fix taken out. `Operations.NodesThatAreToldToStopAreNoTroubleForTheNextDirector` was not run without the fix.

The script and its control exit 0.
