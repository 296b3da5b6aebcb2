# A lost answer left a second upload of one file

**State:** fixed
**Cost:** an upload's record and tus metadata gain `key`

An independent tester (a model) found it. Its row asked for the file again, which made a second lecture.

**Cause.** A studio could not tell that a creation was repeated.

**Fix.** The page names it with a random key, and a studio answers with the course's upload that has it.

**Test.** "a lost answer to its creation…" in `web/test/browser/uploading.test.ts`. It fails on 0.5.0.
