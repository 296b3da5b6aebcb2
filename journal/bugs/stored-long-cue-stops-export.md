# A long cue that 0.5.0 had stored stopped `lectures export`

**State:** fixed
**Cost:** none

An independent tester (a model) found it. A transcript of 18 KB was one cue.

**Cause.** The limits for new captions were also applied to stored ones.

**Fix.** An export has no limit of Convoy's, as in 0.5.0. A studio's copies keep only the limit on the total. FFmpeg still refuses about 64 KiB at once, which MP4 cannot hold.

**Test.** `StoredCaptions.ALongCueThatIsStoredAlreadyIsExported`.
