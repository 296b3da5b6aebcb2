# A studio whose own disk hung kept its upload for ever

**State:** fixed

**Cost:** a sync that takes over 15 s lets another studio begin the same conversion, which is then wasted

An independent tester (a model) found it. Every open and read in `library.folder` was held in mid-conversion. The upload stayed `converting` beside an idle studio, and the hung one was ready.

**Cause.** A thread of its own renewed the claim, whatever the conversion did. The loop that keeps the time limits hung with the disk.

**Fix.** The claim is renewed only if the converting thread has had processor time since the last beat. It wakes often while it waits for a process or the bucket, so this covers every step, with no calls to remember. After 15 s without, the studio is not ready.
A conversion that neither reads nor writes for 30 minutes is no longer blamed on the file at once. It counts as one of three attempts.

**Tests.** `test_a_studio_whose_disk_hangs_gives_its_upload_up_and_is_not_ready`.
