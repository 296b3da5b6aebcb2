# An open page kept the words of captions that had been corrected

**State:** fixed
**Cost:** each return to the tab asks whether the captions have changed

An independent tester (a model) named it as a lead, and its test showed it. The page read the description again at a return to its tab, and still showed the old words.

**Cause.** Captions were fetched only when the language changed.

**Fix.** They are fetched with each new description, and shown if they differ.

**Test.** In `web/test/browser/lectures.test.ts`, "captions that were corrected".
