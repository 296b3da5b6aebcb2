# Firefox could not resume a download with a link of 0.5.0

**State:** fixed
**Cost:** none

Found by an independent tester (a model). After the upgrade, Firefox's resumed download got 410, and so did FFmpeg's first request.

**Cause.** [Such a link](upgrade-voids-download-links.md) gave a range only with `If-Range`. Firefox sends `If-Match`, and FFmpeg asks for `bytes=0-`.

**Fix.** A tag in `If-Match` proves as much, and `bytes=0-` is the whole file, so both pass. `If-Match: *` proves nothing, and is refused like any other bare range, which includes a player's seeks.

**Test.** `CopySiteTest.ALinkOfRelease050HoldsWhereItCannotJoinTwoFiles`.
