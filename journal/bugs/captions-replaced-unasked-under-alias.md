# A second caption file replaced the first with no question

**State:** fixed
**Cost:** a new parameter, `replace=no`

An independent tester (a model) found it, in Chromium, with the languages "tw" and "bh".

**Cause.** The page looked for a track under the browser's spelling of the language, and the studio stores it under ICU's.

**Fix.** When the page means to add a track, it tells the studio to replace none. The refusal names the track, and the page asks.

**Test.** "captions are not replaced unasked where a studio spells their language otherwise" in `web/test/browser/editing.test.ts`.
