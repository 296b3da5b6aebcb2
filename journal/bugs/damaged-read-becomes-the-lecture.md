# One damaged answer from the bucket became the lecture

**State:** fixed

**Cost:** an MD5 of each object that is read whole. Where ETags look like digests and are none, as with KMS, each such object is read twice. An upload's record has a new field

An independent tester (a model) found it. 512 bytes of a part changed on their way to the studio. The upload was `done` with no finding, and its sound was damaged.

**Cause.** Parts had no checksum, and no read was compared with its ETag.

**Fix.** The record keeps a running checksum of the parts as the client sent them, in the write that confirms each. Converters, their helpers and `lectures copy` check it. The owner of a conversion also compares the hash that the confined process took of its working copy.
Every whole object from a bucket, captions and records included, is read again until it matches its ETag or two reads agree. An original that stays damaged fails its upload at the third attempt, and says so.

**Left.** An upload that a studio of 0.7.0 or earlier has written to has no checksum. A helper does not hash its working copy again, so a disk that silently changes it could spoil a piece.

**Tests.** `test_an_answer_that_is_damaged_on_its_way_is_asked_for_again` and `test_an_original_that_is_damaged_in_the_library_becomes_no_lecture` fail without the fix. `UploadsTest.AnOriginalThatHasChangedOrLacksAPartIsNotTakenForWhole` covers old records.
