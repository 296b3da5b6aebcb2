# A studio with a full disk failed others' uploads

**State:** fixed
**Cost:** if no studio has room, an upload waits, and only the operator is told why

An independent tester (a model) found it. It marked four of five as `no_room`, beside a studio with room.

**Cause.** Every failure with a known wording counted as the file's.

**Fix.** A studio's own fault counts against no upload. It gives the upload back, and leaves it alone for a time that doubles from 4 s to 5 minutes.

**Test.** `test_a_studio_without_room_fails_no_upload` in `tests/library/test_studio.py`.
