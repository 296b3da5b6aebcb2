# A track of 0.5.0 with many overlapping cues keeps every other language out

**State:** open
**Cost:** none

An independent tester (a model) found it, and wrote this account. No fix has been tried.

**Promise.** U8: teachers edit captions.

**Trigger.** 0.5.0 stored 60 KB of English, as 900 cues that all last to the end. After the upgrade, one Spanish cue gets 400 `bad_captions`. The message does not name the English track.

**Cause.** By reading: `check_room_for_captions` now adds the `repeated_bytes` of stored tracks (92cdd576).

**0.5.0** takes it, so it is a regression. 2 runs of 2. The control has no overlaps, and passes. `RELEASE_050` names the 0.5.0 program.

**Test.** None, as its script needs a build of 0.5.0.
