# Firefox saved nothing on the way to another site

**State:** fixed

**Cost:** One more save when a student leaves a page.

Found by an independent tester (a model). Students who followed a link lost up to 5 s of their place.

**Cause.** The player saved at `pagehide`, when Firefox may already have ended the page's connections.

**Fix.** It also saves at `beforeunload`. What plays while the other site is loading may still go unsaved.

**Tests.** "a student who follows a link to another site has their place saved" in `web/test/browser/firefox.test.ts` failed
before the fix. It ends the connections itself, so that it does not depend on Firefox's race. The script and its control exit 0.

**Why the rest stays.** Between `beforeunload` and the page's end, the player still saves every 5 s for as long as Firefox lets it keep its connection. So no more is unsaved than after a crash of the browser.
Pausing at `beforeunload` would close the gap, but it also fires for a download or a navigation that is called off, and would stop the lecture then.
