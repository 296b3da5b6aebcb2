# A resumed download joined two files

**State:** fixed

**Cost:** an old edge gives 410 for a new one's links, and [one from before the upgrade](upgrade-voids-download-links.md) resumes only with `If-Range`

An independent tester (a model) found it. A teacher added a chapter while a download was broken off. `curl -C -` then succeeded, and a quarter of the pictures decoded.

**Cause.** A link sealed only the lecture's cut, which captions and chapters do not change. `If-Match` was not read.

**Fix.** A link seals a checksum of every copy's name, size and checksum, and gets 410 for any others. A stale `If-Match` gets 412.

**Test.** `CopySiteTest.ALinkOrATagNamesOneFilesBytes`.
