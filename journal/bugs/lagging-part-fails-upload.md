# A bucket's lag of a few seconds failed a confirmed upload

**State:** fixed

**Cost:** an upload whose part is really lost waits, with a finding, until it is cancelled

An independent tester (a model) found it. A new part was missing from reads and listings for 4 s, and three studios spent the upload's three attempts on that.

**Cause.** Any error that was not known to be a studio's counted against the upload.

**Fix.** It is the other way round. Only what the confined process says or does, and a checksum that does not match, count against an upload.

**Tests.** `test_a_part_that_the_store_does_not_show_yet_is_not_counted_against_its_upload` fails without the fix.
