# A replacement whose description the store dropped deleted the old recording

**State:** fixed
**Cost:** where ETags are no digests, a change waits up to 30 s for reads to show it

Found by an independent tester (a model), with a gateway that answered the description's write with 200 and no digest, and passed nothing on.
`lectures replace` exited with 0, and deleted the files that the stored description still named.

**Cause.** The write was read back, but any object with another tag was taken for a later write, also the very one that was to be replaced.

**Fix.** The command reads again while it gets what was there before. If that lasts, the outcome is unknown, and both recordings stay.
Other small writes, after which nothing is deleted from a lecture, still take the store's word. A store that gives the right MD5 for a write that it drops is believed.

**Test.** `test_a_description_whose_tag_is_no_digest_must_be_read_back` in `tests/library/test_bucket.py`, which failed before the fix.
