# A last chunk that came in pieces ended any node

**State:** fixed

**Cost:** none

Found by reading Beast's parser, while mending [long-trailer-kills-node](long-trailer-kills-node.md). A chunked request with an
empty body, whose last two bytes came in separate reads, aborted the process.

**Cause.** Boost 1.81 asserts that it has five bytes when it looks at a last chunk again, and can have four. Convoy's release
build keeps assertions.

**Fix.** Inside a chunked body the parser waits for five bytes. Every such body ends with at least that many.

**Tests.** `HttpLimits.LetAnEmptyBodysLastChunkComeByteByByte` aborted before the fix. The fuzzer has the input as a seed. It was
not shown on a running node.
