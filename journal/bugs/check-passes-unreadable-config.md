# `--check` passed a config that the node's user could not read

**State:** fixed
**Cost:** none

An independent tester (a model) found it. Root had written the config with mode 0600. The check passed, and the node did not start.

**Cause.** The config was read before root became the keys' owner.

**Fix.** It is read again after that.

**Test.** `Operations.ACheckByRootReadsTheKeysAndTheConfigAsTheOwnerOfTheKeysFolder`. It needs root, and fails without the fix.
