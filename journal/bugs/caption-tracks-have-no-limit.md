# Caption tracks had no limit, and filled an edge's memory

**State:** fixed
**Cost:** a lecture takes no more captions past 64 tracks or 16 MiB. Adding a track reads the others

An independent tester (a model) found it. A teacher added 130 tracks of 4 MB, and one search took an edge past 800 MiB.

**Cause.** Nothing counted a lecture's tracks or their bytes.

**Fix.** `check_room_for_captions` runs inside every change that adds captions, at a studio or by the command. The course's quota still leaves them out, as descriptions do not have their sizes.

**Test.** `test_a_lectures_captions_have_a_limit`, which failed without the fix.

The script and its control exit 0.
