# Two directors with one name were both elected

**State:** fixed
**Cost:** the election's value in etcd changes

An independent tester (a model) found it. A second director was started under the first one's name, and both led.

**Cause.** The election's key held only the name, so each took the key for its own.

**Fix.** The key holds the name and the address. A director that restarts at its address still takes its key back at once.

**Test.** `Directors.ASecondOfOneNameIsNotElected`. It failed with the fix taken out.

The script and its control exit 0.
