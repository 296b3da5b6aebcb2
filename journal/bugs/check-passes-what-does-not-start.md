# `--check` passed configs with which the node did not start

**State:** fixed
**Cost:** none

Shown by two independent testers (models): a replica with no folder, missing lists of directors, etcd or replicas, missing certificates, and bad settings of a bucket or of multicast. Under `sudo` it also read keys that the node's user could not.

**Cause.** Those checks were in the services' constructors, which `--check` does not run, as they take ports.

**Fix.** A start and a check share `require_settings`, and the check loads each file and setting with the code that the service uses. Root first becomes the owner of the keys' folder.
An edge or a stream server with no `data` still passes, with a remark, as its unit gives it one.

**Tests.** `Operations.ACheckRefusesBadKeysCertificatesAndPoliciesAsAStartDoes` and `ACheckByRootReadsTheKeysAndTheConfigAsTheOwnerOfTheKeysFolder`.
