# `convoy status` showed no trouble while the bucket gave no object

**State:** fixed
**Cost:** three more reads for each scan while `changed` is damaged

An independent tester (a model) found it, in trying earlier fixes. With SeaweedFS's volume server down, nodes logged that the bucket could be read again.

**Cause.** A `changed` that could not be had passed for one damaged object. The listing matched every stamp, so nothing else was read.

**Fix.** While `changed` is damaged, each scan reads three descriptions. If the store gives none of what it is asked for, that is an outage.

**Test.** `LaggingStoreTest.AStoreThatGivesNoObjectIsAwayAndAStartWaitsForIt`.
