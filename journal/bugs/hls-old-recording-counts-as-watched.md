# On HLS, playing the old recording made the new one Watched

**State:** fixed
**Cost:** a new field in the description and in each of the web player's saves

An independent tester (a model) found it. A lecture was replaced while a page had all of it in its buffer.

**Cause.** A save named no recording. An edge knew that of a WebSocket's admission, and took the present one for a save over HTTP.

**Fix.** The description gives `untrimmed_recording`, each save names it, and its runs count for no other. A device's log of play is of one recording too, as a page that reopened a replaced lecture told the old one's unsaved runs as the new one's.

**Test.** `PlaceListsTest.PlayOfAnotherRecordingDoesNotCount`. In `web/test/sitting.test.ts`, "unsaved play of an old recording is not told as the new one's".
