# The next lecture's token lost the last save

**State:** fixed

**Cost:** none

Found by an independent tester (a model). A page with a token for each lecture moved on while its edge was frozen. The last save
was refused as forbidden, and the place went back by up to 5 s.

**Cause.** A closed lecture dialled with the page's newest token.

**Fix.** It uses the latest one that permits the same as a token that an edge has taken for it, until that expires.

**Tests.** "the last save of a lecture is made with its own token, and not the next one's" in `web/test/browser/place.test.ts`
failed before the fix. The script and its control exit 0.
