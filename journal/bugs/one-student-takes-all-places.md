# One student used up an edge's `/v1/places`

**State:** fixed

**Cost:** a student who asks for over 200 lectures at once, and then over 50 a second, gets 429

An independent tester (a model) found it. While one student asked 100 times a second for lectures that he may not have, another got 429 nine times in ten.

**Cause.** The edge had one allowance for all, and charged it before it dropped the forbidden ids.

**Fix.** Each student has an allowance too, which is charged for every id. The edge's is charged for real reads alone. A student's burst is below the edge's, so one never empties it. Twenty together still can.

**Test.** `PlaceListsTest.OneStudentLeavesTheOthersTheirShare`. The test of a crowd used one name for all its requests, and now has one for each.
