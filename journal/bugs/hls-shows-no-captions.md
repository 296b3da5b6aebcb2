# The fallback to HLS dropped the captions that were on

**State:** fixed
**Cost:** none

An independent tester (a model) found it. A Spanish search result played with no captions.

**Cause.** HLS took over the volume and speed, but not the captions. Nor did the usual player take them back.

**Fix.** Both hand on whether captions show, and their language.

**Test.** In `web/test/browser/fallback.test.ts`, "captions that are on stay on".
