# One hung description kept a node from seeing any change

**State:** fixed
**Cost:** a thread for each hung description

Found by reading, while [K11](k11-four-hung-files.md) was mended. Lectures that were removed or closed afterwards stayed open, and the node said that it was ready.

**Cause.** A scan waited for all its reads, and a file's read has no time limit.

**Fix.** A scan gives up on its reads once none has returned for 2 s. Those lectures count as unreadable until the read returns or the file is another.
A folder that hangs as a whole makes the node unready after 10 s.

**Tests.** `DiskLibraryTest.AHungDescriptionKeepsNoRemovedLectureOpenAndCanBeRestored` and `AFolderThatHangsMakesTheNodeUnready` failed before the fix.
