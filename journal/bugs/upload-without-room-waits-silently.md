# An upload waited for room without a word

**State:** fixed
**Cost:** none

An independent tester (a model) found it. After four conversions it was `waiting`, with no finding.

**Cause.** A lack of room no longer fails an upload, and only a failed one showed its problem.

**Fix.** A pending upload shows the finding `no_room`. It is still tried again, so that it succeeds once there is room.

**Test.** `test_a_studio_without_room_fails_no_upload`.
