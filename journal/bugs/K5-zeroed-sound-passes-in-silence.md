# A WAV file with a hole of zeros is ingested with no warning

**State:** open
**Cost:** none

An independent tester (a model) found it, and wrote this account. No fix has been tried.

**Trigger.** The middle third of a WAV file is zeros, as a broken copy leaves it.

**Expected.** A warning.

**Got.** Exit 0, no warning, and over 6 s of silence. An MPEG file that was cut at a block's end did get a warning.

**Runs.** 3 of 3. The control passes: the file is whole.

**Cause.** journal/ingest-framing.md: zeros in uncompressed sound look like a muted passage.

**How ordinary.** A damaged copy of uncompressed sound.

**Test.** `tests/open_bugs/cluster/K5-zeroed-sound-passes-in-silence`, which is expected to fail.
