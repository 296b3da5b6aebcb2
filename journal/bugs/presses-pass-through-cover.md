# Keys and clicks that passed through a cover answered the offer beneath it

**State:** fixed
**Cost:** none

Known from reading [an earlier fix](double-click-through-cover.md), and reproduced by the tests in Chromium and Firefox. Each of these saved 0:10 over 0:40, with the offer hidden:

| The cover | The student | State |
|---|---|---|
| Any, over a frame whose "Play from 0:10" has the focus | Presses Enter twice, 0.8 s apart | Fixed |
| `pointer-events: none`, over a frame | Clicks twice where that button is | Fixed later |
| `pointer-events: none`, in the player's own page | Presses Play once | Fixed later |

By reading, Tab and Enter, done twice under any cover of a frame, do the same.

**Cause.** The player takes a press that arrives as proof that its button is uncovered. `elementFromPoint` also passes through such a cover.

**A first fix, for the key.** The first press moved the focus from the button to the player, as the buttons of the offer's line already did.

**What failed.** Both were tried on small pages in the real browsers.

- *Refusing when Chromium says that the offer is not visible.* It says the same under an empty, transparent layer, and for a frame with `opacity: .99` or a drop shadow. Students there could never stay where they are. Firefox says nothing.
- *Asking with `confirm()`, which no page can cover.* In a sandboxed frame both browsers show nothing and answer no. Elsewhere the page's timers stop while it is open, which would freeze a lecture that plays during "Save it here".

**Fix.** A press no longer gives a place up, so it does not matter what the student could see. [The rules about covers are gone](../other-place.md#no-consent).

**Tests.** "presses through a cover over a frame play, and lose no place" in `web/test/browser/frames.test.ts`, and the same for a page, were the two known bugs.
