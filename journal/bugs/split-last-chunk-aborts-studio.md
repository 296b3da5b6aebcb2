# A valid chunked request that arrived in pieces aborted the studio

**State:** fixed
**Cost:** none

An independent tester (a model) found it. An empty chunked body, sent in three pieces, failed an assertion in Beast.

**Cause.** The studio fed Beast by itself, without the guards of the edges' parser.

**Fix.** `net::RequestParser` can hand a body over in parts, and the studio uses it, and the edges' formatting of answers too. The fuzzer's `http` target runs both modes. Beast's string body reserves the stated length, which would have let one header take any memory, so the parser has a body that only grows.

**Test.** `StudioHttp.ALastChunkMayComeInPieces`, which aborted without the fix.

The script and its control exit 0.
