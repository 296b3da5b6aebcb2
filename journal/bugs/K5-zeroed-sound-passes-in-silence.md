# A WAV file with a hole of zeros was ingested with no warning

**State:** fixed
**Cost:** a passage that was muted to exact zeros draws the warning too, as do a noise gate's pauses

An independent tester (a model) found it. The middle third of a WAV file was zeros, as a broken copy leaves it. Ingest exited with 0 and said nothing.

**Cause.** Such zeros are byte for byte a muted passage, so [the search for damage](../ingest-framing.md) left them alone.

**Fix.** Ingest cannot tell the two apart, but whoever made the recording can. So the warning names the times and both readings.
The survey already lists each packet's checksum, which is 0 for zeros, so nothing is read again. That also covers unsigned and A-law samples, where zeros are no silence.
Zeros before the first sound or in the last second are ordinary. A hole that fills no whole packet, which is under 8 KiB, can still pass.

Asking that the hole begin at a disk block would spare muted passages, but an interrupted download ends anywhere.

For a while, sound that began in zeros and returned to them twice or more was taken for gated, and drew no warning. But a late start with two holes is those very bytes,
so no rule can spare the one and name the other. The exception is gone, and two older tests, whose beeps had zeros between them, [have other inputs](../changed-tests-ingest.md).

**Test.** `IngestTest.ZerosInUncompressedSoundAreNamed`.
