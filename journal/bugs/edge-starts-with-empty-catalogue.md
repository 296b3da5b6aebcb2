# An edge that started while the store gave no object said that every course was empty

**State:** fixed
**Cost:** while a description is unreadable, a list or search that would be empty gets status 503

An independent tester (a model) found it, in trying earlier fixes. With SeaweedFS's volume server down, a restarted edge was ready, and answered 200 with no lectures.

**Cause.** Each failure was taken for one damaged object, and the list ignored unreadable lectures.

**Fix.** The outage is recognised (`status-blind-to-volume-outage`), and a start is over only once a scan has gone well, so the edge waits. Whatever the cause, a list that would be empty is refused if an unreadable lecture could be in it. A list with other lectures still leaves that one out: refusing it would let one bad object cost the whole catalogue.

**Test.** `LaggingStoreTest.AStoreThatGivesNoObjectIsAwayAndAStartWaitsForIt` and `LectureSiteTest.AListIsEmptyOnlyIfNoUnreadableLectureCouldBeInIt`.
