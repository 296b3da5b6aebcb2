# The teacher's page refuses sound work, or names the wrong trouble

**State:** fixed
**Cost:** one request when a lecture is opened, released or removed, and one when an upload is interrupted

Found by an independent tester (a model), in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| "Not fully uploaded", when the studio was lost after the last byte | The file's row gave way to the last list, even if no newer one came | It stays until a list that was asked for afterwards has come |
| "Changed meanwhile" for releasing or removing a lecture that a colleague had renamed | Both named the list's revision | They rest only on its owner, courses, release and recording |
| Edit opened on values up to 15 s old | It took them from the list | It fetches the lecture, and fills the forms that are untouched |
| "The connection is lost", and then "no longer there", when a colleague deleted an upload | A browser takes a part that is refused early for a broken connection | The page first asks for the upload, and says that it was deleted |
| Advice to save a video as UTF-8, when it was chosen as captions | Every zero byte passed for another encoding | Zeros that UTF-16 cannot explain are "not text" |
| A tab in a chapter's title was refused, with no line | It is a control character | It becomes a space |
| A half-typed date kept "Hidden" from being saved | The browser checked every field | The date is checked only if it is used |

**Tests.** In `web/test/browser/editing.test.ts` and `uploading.test.ts`, and `IngestTest.AVideoThatIsGivenAsCaptionsIsSaidToBeNoText`.
