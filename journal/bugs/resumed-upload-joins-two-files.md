# A resumed upload joined two files

**State:** fixed
**Cost:** a page that resumes reads the stored parts once, as does the studio

An independent tester (a model) found it. A corrected export had the name and size of an abandoned one. The lecture was the start of one and the end of the other.

**Cause.** The page took a name and a length for proof.

**Fix.** Whenever a studio names an offset, the page compares the CRC-32 of each part before it that it has not sent itself. If one differs it begins a new upload. That also covers another tab's parts, and a part that a dying studio stored. A time of change or a sample would prove nothing, and a hash of the whole file would delay every upload.

**Test.** "an upload begins anew if one byte differs" in `web/test/browser/uploading.test.ts`. It fails on 0.5.0.
