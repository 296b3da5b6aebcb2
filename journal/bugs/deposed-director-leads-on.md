# A deposed director led on while etcd was away

**State:** fixed
**Cost:** a director's first message is no longer empty

An independent tester (a model) found it. A director froze and was replaced, etcd died, and the old one woke. Both led, and an edge that joined the old one served nobody.

**Cause.** Only etcd could tell a director that it was replaced, and its own member could join itself first.

**Fix.** While etcd is silent, an elected director calls the directors each second. Each elected one says how many nodes it hears, and the one with fewer steps down.

**Test.** `Membership.ADirectorThatWasReplacedStepsDownThoughEtcdIsGone`. Its first form passed without the fix, so it now cuts the two apart while the old one wakes. That form failed with the fix taken out.

The script and its control exit 0.
