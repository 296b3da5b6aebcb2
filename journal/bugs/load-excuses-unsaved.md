# `convoy load` passed a run in which saves went unanswered

**State:** fixed
**Cost:** none. Saved measurements gain a field, and older ones still open

An independent tester (a model) found it. Two replicas were restarted one at a time and named with `--fault`. A minute later no save was acknowledged for 25 s, and the run passed.

**Cause.** A fault named on the command line has no end, so any two faults of replicas, of any shards, excused every later save.

**Fix.** Such faults stop excusing a student once a save that the student sent over 3 s after the last of them is acknowledged. That shows a quorum in the student's own shard. A student with no acknowledged save since the faults is still excused. A search of the audit's judge showed that it uses spans with an end; it was not read further.

**Test.** `Resume.FaultsOfReplicasExcuseNothingOnceALaterSaveIsAcknowledged`. It failed with the fix taken out.

Since [K12](K12.md), stream servers pass on the saves of an edge that is cut off, so the script's cut stops no save and it exits 1 for a run that rightly passes. A copy that cuts the stream servers off too exits 0, and so does its control. Nobody independent has checked that yet.
