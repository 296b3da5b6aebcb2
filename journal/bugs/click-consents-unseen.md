# One click consented to an offer that it had raised itself

**State:** fixed

**Cost:** a student who answers an offer within 0.8 s is asked again. A player that is out of sight cannot play on over another place

Found by an independent tester (a model). A click that brought the focus, or a double click, saved 0:31 over a phone's 3:31.

**Cause.** `Session.play` took any current offer as seen.

**Fix.** `OtherPlace` alone decides. The page tells it of each drawing that the student can see, and each choice comes with the
time at which it began. It counts only if the offer had been in sight for 0.8 s by then. Presses under 0.5 s apart are one choice.
The same rule covers the button that starts, Dismiss, and "Save it here".

**Tests.** `web/test/consent.test.ts` has each gesture, and 40 seeded orders of clicks, focus, links, two players and a phone.
`web/test/browser/place.test.ts` has the two gestures in Chromium. All failed before the fix. The script and its control exit 0.

Browser tests that answered an offer in the instant of its appearing now look at it first. The seeded test's first judge was
wrong: it forgot a consent when the other player's place moved by a few frames, which the 3 s margin allows.

The first fix added up the time between drawings, at most 250 ms each. The control of `two-elements-overwrite-place` then failed twice: its
tab is behind another, and seems to be drawn rarely, so the offer never counted as read. The time now runs from the first drawing, unless the
page is hidden or the player is scrolled away.
