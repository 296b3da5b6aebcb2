# A conversion could fill the disk under an upload, and had no bound in all

**State:** fixed
**Cost:** a studio lists the machine's processes each second while it converts

It was a known limit of [the studio](../studio.md).

**Cause.** Uploads and conversions stopped at the same 256 MiB of free disk, so a conversion's passing use refused the next bytes of an upload that had been admitted.
The making of copies for downloads did not look at the disk at all. Memory was limited for each process, and only the package's unit limited the sum, or the number of processes.

**Fix.** An upload that has begun may go down to 128 MiB, so a conversion gives way first, and waits. Copies stop as conversions do.
The studio adds up a conversion's processes each second, and ends it past 32, or past twice `studio.memory_mib`. Within that second only the unit bounds them.
A disk that lectures have filled still refuses new uploads, with 507 and before any byte.

**Test.** `test_conversions_and_copies_give_way_to_an_upload_that_has_begun` in `tests/library/test_studio.py`, and `WatchedRun.EndsOneWhoseProcessesTogetherAreTooManyOrTooLarge`.
