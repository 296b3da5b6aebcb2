# An edge that was turned away served by its old map

**State:** fixed
**Cost:** none

An independent tester (a model) found it, in trying the latest fixes. [The map on disk](K10-director.md) caused it: a machine whose name a successor had taken was ready after 4 s.

**Cause.** The pause after a rejection passed for having no director.

**Fix.** A rejection discards the remembered map.

**Test.** `Restarts.AnEdgeThatIsTurnedAwayDoesNotGoByItsOldMap` failed before the fix. The script and its control exit 0.
