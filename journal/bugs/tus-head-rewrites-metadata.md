# A tus `HEAD` did not give back the client's metadata

**State:** fixed
**Cost:** one more field in an upload's record

An independent tester (a model) found it. `release`, `key` and the client's own fields were missing.

**Cause.** The header was built anew from three fields.

**Fix.** The record keeps the header as it came. Uploads that 0.5.0 began answer as before.

**Test.** `test_an_upload_gives_back_its_metadata_as_they_were_sent` in `tests/library/test_studio.py`.
