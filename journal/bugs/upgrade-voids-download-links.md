# The upgrade from 0.5.0 voids links to copies

**State:** open

**Cost:** a link from before the upgrade gets 410, up to six hours early. The lecture's page gives a new one

Found by an independent tester (a model). A download that was resumed after the upgrade got "The lecture has changed", though it had not.

**Cause.** A link now names its files' bytes, so that [a resumed download never joins two files](resumed-download-mixes-copies.md). One of 0.5.0 names only the lecture's cut.

**Why it stays.** Such a link does not say whether captions or chapters have changed since it was given, so to honour it would bring back the damaged download, which is worse than a refusal. A matching `If-Range` would be proof, but `curl -C -` sends none. No fix was tried.
