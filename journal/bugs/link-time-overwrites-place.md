# A link's time was saved over the place before it was offered

**State:** fixed

**Cost:** none

Found by an independent tester (a model). Space during the load, or "Play it" after a replacement, played from the link's `t` and
saved that.

**Cause.** A play that had waited for the load counted as consent, and `StartMoment` gave the link's time again at each load.
Reading showed a third way: a script that played and at once sought had the saved place settled before any frame was shown.

**Fix.** Such a play [began before the offer](click-consents-unseen.md), so the player pauses and asks. A start moment is spent
once its lecture has played. A place is settled only when a start has been admitted at it.

**Tests.** "a play that waited for a link's lecture to load asks first" and "a script that plays and at once seeks…" in
`web/test/consent.test.ts`, and "a link's moment is used once" in `web/test/browser/place.test.ts`, failed before the fix. The
script and its control exit 0.
