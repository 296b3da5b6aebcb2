# Zeros from an unfinished copy lost part of a recording with no warning

**State:** fixed
**Cost:** A whole fragmented MP4 file with no closing index, and much padding of zeros, draws a warning too. Nothing tells it from an unfinished copy.

An independent tester (a model) found it, after [a narrower fix](zero-padded-avi-loses-end.md). Of 20 s, 8 to 14 were stored: from an AVI with zeros in its middle, an AVI of sound alone, and a fragmented MP4.

**Cause.** FFmpeg passes over zeros in an AVI file, and stops at them in an MP4 file, without a word. A fragmented MP4 file states no length.

**Fix.** Ingest walks the file's parts by their sizes (framing.cpp). In an AVI file, 4 KB of zeros where a chunk should begin count as damage. In a fragmented MP4 file, zeros where a part should begin mark the end of what is read, and the usual warning of unread bytes applies. Searching for zeros anywhere would not do, as silence and black are zeros too.

**Test.** `IngestTest.ZerosInPlaceOfAnAviFilesChunksDrawAWarning` and `ZerosInPlaceOfAnMp4FilesFragmentsDrawAWarning` failed without the fix.

**Since 0.5.0** [one walk of its parts](../ingest-framing.md) needs none of those sizes. `IngestTest.AFewZerosInPlaceOfTheLastFragmentDrawAWarning` tests it.
