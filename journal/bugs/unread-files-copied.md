# Each unread answer held its own copy of a file

**State:** fixed

**Cost:** none

A lead of an independent tester (a model), for captions. By reading, the player's scripts were copied too, with no token. It was
not measured on a running node.

**Fix.** Answers that wait share one copy.

**Tests.** New expectations in `LectureSiteTest.DescribesIngestedAndSyntheticLectures` and `OnlyTheWebFilesNeedNoToken` failed
before the fix.
