# A trim dropped a caption that lay wholly in the part that the teacher kept

**State:** fixed
**Cost:** a trimmed lecture's description may have `trim_moved_by`

An independent tester (a model) found it. After a trim to 8.2 s, the cue from 9.9 s was gone, as the start had moved to 10 s.

**Cause.** Cues were judged by the moved start.

**Fix.** The description keeps how far it moved, and cues are judged by the start that was asked for. One that reaches into what the teacher cut still goes, as its words may be what they meant to hide. The manual now says so.

**Test.** `test_a_caption_outlasts_the_move_of_a_trims_start`, which failed without the fix.

The script and its control exit 0.
