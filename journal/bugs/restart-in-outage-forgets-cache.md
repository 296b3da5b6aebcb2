# A stream server that restarted while the store could only list forgot its recordings

**State:** fixed
**Cost:** none

An independent tester (a model) found it, in trying the fixes to lectures.

**Cause.** The listing passed for the library, though no description in it could be read. What was kept on disk was then deleted.

**Fix.** A stream server keeps the recording that it knows for a lecture whose description it cannot read. Edges decide who may watch, and name the recording.

**Test.** `CachedLibraryTest.AServerPlaysItsCacheWhileTheStoreListsWhatItCannotGive` failed before the fix. The script and its control exit 0.
