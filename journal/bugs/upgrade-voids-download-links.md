# The upgrade from 0.5.0 voids links to copies

**State:** a limit of links from 0.5.0, which last six hours. Otherwise fixed, except for a resumed download that proves nothing

**Cost:** with a link from before the upgrade, `curl -C -` gets 410. The lecture's page gives a new one

Found by an independent tester (a model). A download that was resumed after the upgrade got "The lecture has changed", though it had not.

**Cause.** A link now names its files' bytes, so that [a resumed download never joins two files](resumed-download-mixes-copies.md). One of 0.5.0 names only the lecture's cut.

**Fix.** Such a link holds wherever it cannot join two files: for HLS, whose segments depend on the cut alone, for a whole MP4 file, and for a range with `If-Range` [or `If-Match`](old-download-link-fails-in-firefox.md), which is how browsers resume.

**What is left.** It does not say whether captions or chapters have changed since it was given, and a bare range does not either. To serve that would bring back the damaged download, which is worse than a refusal.

**Test.** `CopySiteTest.ALinkOfRelease050HoldsWhereItCannotJoinTwoFiles`.
