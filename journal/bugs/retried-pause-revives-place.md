# After an outage of the store, a paused tab's retry brings back a replaced place

**State:** open
**Cost:** none

An independent tester (a model) found it, and wrote this account.

**Trigger.** Three replicas freeze for 12 s, and a laptop pauses meanwhile. Its save gets `no_quorum`, but is stored when they wake. A phone continues from it before the laptop's next retry, which is up to 4 s away.

**Result** at adda8ba1: the replaced place came back, behind the first, for 9 and 10 of 12 students. With `--control` the phone waits 6 s, and none does. In one load run, such a retry also evicted a newer acknowledged place from a full list.

**Cause.** The laptop is still connected, so it answers the ticket although it is paused. `PositionWriter::with_save` then takes the save as recent, and lists it anew.

**Not fixed.** The edge sees the same save and record if the phone continued from the laptop's earlier place, and dropping the pause would then lose all that the laptop played in the outage. To tell the two apart, a place must name the save that it replaced, which changes the record's format. That was not built.

**Test.** `tests/open_bugs/cluster/retried-pause-revives-place`, which is expected to fail.
