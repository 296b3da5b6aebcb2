# Three more ways in which the element differed from a `<video>`

**State:** fixed
**Cost:** A page that wants the lecture loaded anew must set `lecture`. Moving the element no longer does it.

An independent tester (a model) found it. `currentTime = "5"` threw, a move stopped the lecture, and a removal raised no `pause`.

**Cause.** The setter converted nothing, and the element unloaded as soon as it left its parent.

**Fix.** The setter converts. The element waits for the end of the script, and if it is still out of the page then, it pauses and unloads.

**Test.** "it takes a time as text, …" in `web/test/browser/interface.test.ts` failed before the fix. "a link's moment is used once" made its second load by a move, and now removes the element first. The script and its control exit 0.
