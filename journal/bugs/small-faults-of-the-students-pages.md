# Small faults of the students' pages

**State:** fixed
**Cost:** a jump to the end fetches one picture

Independent testers (models) found these in Chromium.

| What showed | Cause | Fix | Test, in `web/test/browser` |
|---|---|---|---|
| A dead tab in the panel of a lecture with no chapters or no captions | The tabs' own style overrode `hidden` | It spares hidden ones | "the panel has no tab for what the lecture lacks" |
| In Spanish on a sideways phone, both tabs' names were cut | They need 216 px of 200 | Smaller type in a narrow player | "on a phone that lies on its side, the panel's names fit in Spanish" |
| "0:00 left" after a pause in the last second | It was rounded down | It is rounded up | "a page that stays in view learns of another device, also in a last second" |
| A black picture after End | The old picture was hidden, and the end has no frame | The last frame is fetched as a still | "a seek to the end shows the last picture" |
| On HLS, a change of `captions` did nothing | Only the usual player was told | HLS changes the track that shows | "a page may choose the captions' language there too" |
| `buffer="0"` gave 600 s, and not 10 | It was taken for no value | Only what is no number is | None |
| The offer stayed over a sideways phone's picture | It left after 11 s of play, and never if the device asks for less motion | It leaves after 5 s there, also with less motion | None |
