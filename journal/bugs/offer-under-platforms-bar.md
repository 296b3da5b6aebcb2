# An offer that the outer page covered counted as read

**State:** fixed
**Cost:** In a frame in Firefox or Safari, or one that the outer page fades or distorts, Play alone never passes over another place. The student presses one of the offer's buttons.

An independent tester (a model) found it, in trying the latest fixes. In a frame under a course page's sticky bar, one press of Play saved 0:30 over an acknowledged 3:00.

**Cause.** `elementFromPoint` cannot see the outer page, and the player took what it could not see for uncovered.

**Fix.** A choice needs proof that the offer was uncovered. There are two kinds. The browser may say so: `elementFromPoint` in a page of its own, and in a frame
`IntersectionObserver`'s `trackVisibility`, which only Chromium has. Or the press lands on the offer itself, which needs no knowledge of the page. Each part of the offer has its own 0.8 s.
In a frame, a player that pauses to ask shows both buttons in the middle of the picture, and the one that stays names the place that it gives up.

Scrolling to the offer and counting the second Play was considered and dropped: an outer page may not scroll at all.

**Test.** "no press of Play saves over an offer that a bar hides, …" in `web/test/browser/frames.test.ts` failed before the fix, in Chromium and Firefox. Its Firefox frame
has the outer page's origin, as the tests' mouse did not reach another site's. The script and its control exit 0.
