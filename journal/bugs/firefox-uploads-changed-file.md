# In Firefox, a file that changes during its upload becomes a lecture of both files

**State:** fixed
**Cost:** the page reads and checksums each file twice, so a large upload pauses before its last chunk. A chunk of 64 MiB passes through memory

An independent tester (a model) found it. A longer export was renamed over a WAV file during its upload. The lecture had 64 MiB of the first file and the rest of the second.

**Cause.** The page relied on the browser to refuse a read of a changed file, which Firefox does not.

**Fix.** `SteadyFile` notes a checksum of all that is read from the file, and of its two ends when it is chosen. The last chunk is sent only after all of that has been read again and found the same. A change that shows after an interruption now has the same words.

**Test.** "Firefox completes no upload of a file that changes …" in `web/test/browser/uploading.test.ts`.
