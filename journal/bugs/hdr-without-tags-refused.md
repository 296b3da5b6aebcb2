# HDR footage that names only its curve was refused

**State:** fixed
**Cost:** none

An independent tester (a model) gave the lead. Three files, each with the primaries, the matrix or both left out, failed with "no path between colorspaces".

**Cause.** Tone mapping needs all three tags.

**Fix.** A missing one is taken to be BT.2020's.

**Test.** `IngestTest.HighDynamicRangeFootageIsToneMapped`, whose second file failed without the fix.
