# A click as a course page's cover went answered the offer beneath it

**State:** fixed
**Cost:** In a frame in Firefox or Safari, or one that the outer page fades or distorts, giving up another place takes two presses, 0.8 s apart. So does "Save it here".

Found by an independent tester (a model). The first click of a double click removed the cover, and the second landed on "Play from 0:10", which saved over 3:00.

**Cause.** A press proves only that the button is uncovered now, but the reading had been running under the cover. "Save it here" had the same mistake.

**What failed.** The first fix compared a press's click count with the presses that the frame had seen. It did nothing in Firefox, nor for a separate click, and is gone.

**Fix.** Unless the browser vouches for a part of the offer, its reading begins with the first press on it. That press answers nothing, and the button then says
"Press again to give up 3:00".

The frame's focus and the pointer's hovering were considered as proof. A cover that goes by a timer leaves the focus alone, and a finger does not hover.

**What no frame can know without the browser's word.** A cover that lets presses through, or that comes back between the two presses and goes again.
Nor whether two presses by keyboard reached a covered button: refusing them would shut out all who use no pointer. [What is left of that](presses-pass-through-cover.md) has tests.

**Tests.** In `web/test/browser/frames.test.ts`: "a double click as the page's cover goes …", "a click as the page's cover goes …" and "nor does it take the place back …".
