# In an outage of the store, a sitting that ended without a pause stayed behind an older place

**State:** fixed
**Cost:** none

An independent tester (a model) found it. A page gave its player another lecture while it played and the store was frozen. "Continue" began at the old place for 12 of 12 students. Both places were kept.

**Cause.** The web player saved before it counted as stopped, so its last save had neither a claim nor `paused_ms`. The C++ player had the right order.

**Fix.** It stops first.

**Test.** The scenario "a stop while playing says when it was", which the web player failed without the fix.
