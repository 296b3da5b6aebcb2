# Captions of closed lectures went on downloading

**State:** fixed
**Cost:** none

Found by an independent tester (a model). On 1 Mbit/s, six of them took all the browser's connections, and the next lecture started after 36 s. [The fix for large captions](large-captions-choke-link.md) brought it.

**Cause.** Only the old time limit had ever ended a download.

**Fix.** Captions and posters are cancelled at their next bytes once the lecture has closed or the language has changed.

**Test.** "one that is no longer wanted is cancelled" in `web/test/downloads.test.ts`.
