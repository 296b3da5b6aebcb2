# A teacher of another deployment got a course

**State:** fixed
**Cost:** an LTI tool needs `platform.deployments`

An independent tester (a model) showed it with a mock platform. The teacher's course had the same id, and they got a hidden lecture and the studio.

**Cause.** An empty list of deployments allowed any, and was the default. LTI makes a course's id unique only within a deployment.

**Fix.** An empty list allows none, and an edge refuses to start with it. `"all"` must be written out.

**Test.** `Platform.LaunchesFromAnyDeploymentOnlyIfTheSettingSaysAll` and `ConfigTest.AToolNeedsItsDeploymentsOrTheWordAll`.
