# A stream server missed that one kept recording was gone

**State:** fixed
**Cost:** a stream server with a bucket lists one local folder every 2 s

A developer (a model) found it by reading, and showed it on real processes. The file of the second of two lectures was deleted from `caches/NAME+recordings/`.
After a restart in an outage of the bucket, that lecture was refused although all of it was cached.

**Cause.** `KeptRecordings::lost` looked only for the first file. Nor was anything written during an outage, or tried again after a failed write until the catalogue changed.

**Fix.** Each scan compares the folder with the files that should be there, and writes what is missing. It no longer remembers what it wrote.

**Tests.** `CachedLibraryTest.AnyOneKeptRecordingComesBackEvenDuringAnOutage` and `RecordingsThatCouldNotBeKeptAreOnceTheDiskWorks`, which failed without the fix.
