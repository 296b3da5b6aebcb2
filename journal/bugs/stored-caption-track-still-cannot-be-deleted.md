# A caption track of 0.5.0 still could not be deleted

**State:** fixed
**Cost:** `lectures replace` finds a malformed `--remove-captions` only after converting

An independent tester (a model) found it. 0.5.0 stored zh-yue-HK as `zh-x-lvariant-hk`.

**Cause.** A removal checked the tag's form before it looked for the track.

**Fix.** The command and the studio first look for the name as the lecture lists it.

**Test.** `StoredCaptions.ATrackIsRemovedByItsStoredNameThoughThatIsNoTag`.
