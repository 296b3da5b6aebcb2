# An AVI file whose end was still zeros lost that part unnoticed

**State:** fixed
**Cost:** none

An independent tester (a model) saw it once, with a copy that had been given its whole size first. Five of six such files repeated it: half of the recording was stored, with exit 0 and no warning.

**Cause.** FFmpeg passes over the zeros without a word. An AVI file's length is not checked, as one that was never closed has a made-up one.

**Fix.** An AVI file that ends in zeros, and whose picture is shorter than it states, counts as damaged and gives a warning.

**Test.** `IngestTest.AnAviFileWhoseEndIsStillZerosIsNotHalvedUnnoticed`, which failed without the fix.

**Since 0.5.0** [one walk of its parts](../ingest-framing.md) finds it. The file has the size that it states, so it is kept with the warning.
