# A page that waited for a release never opened once its edge had died

**State:** fixed
**Cost:** such a page fetches the map once

An independent tester (a model) found it. Half a minute after the release it still could not reach the service, with two edges up.

**Cause.** A page learnt of other edges from a lecture's route, which is refused before the release.

**Fix.** A page that waits, and knows no edges, asks for the map.

**Test.** The last in `web/test/browser/catalogue.test.ts`, which failed before the fix. The script and its control exit 0.
