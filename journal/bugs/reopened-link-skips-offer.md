# Back to a link's moment overwrote the saved place

**State:** fixed

**Cost:** none

Found by an independent tester (a model). With no quorum at the load, the page knew of no place, and saved 1:00 over 30:01.

**Cause.** The page used its old viewing id, so the edge sent no ticket either.

**Fix.** [Each session is a device of its own](two-elements-overwrite-place.md), so the ticket brings the place.

**Tests.** "a link that is opened again with no word from the store asks first" in `web/test/consent.test.ts` failed before the
fix. The script and its control exit 0.
