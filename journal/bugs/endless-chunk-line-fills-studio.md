# A studio kept an endless chunk line in memory

**State:** fixed
**Cost:** a body's chunk lines may take no more bytes than its data, plus 80 KiB

An independent tester (a model) found it. A chunk's line with no end grew a studio to 1,100 MiB.

**Cause.** The studio's own parser buffered for as long as Beast asked for more.

**Fix.** It uses [the edges' parser](split-last-chunk-aborts-studio.md), which gives a chunk's line and a trailer the limit of a head.

**Test.** `StudioHttp.AChunksLineAndATrailerKeepToTheLimitOfAHead`, which failed without the fix.

The script and its control exit 0.
