# A launch's token stayed in the browser's history

**State:** fixed, and later [for plain links](plain-link-stays-in-history.md) and tabs with no storage too
**Cost:** A launch in a tab loads one more small page and its script.

Found by an independent tester (a model). Ada was launched in a tab, and quit the browser. An entry of its history signed the next person in as her, and they saved over her place.

**Cause.** The launch redirected to `#token=…`. A browser records that address before any script can change it.

**Fix.** A launch in a tab ends in a page, which puts the token into the tab's storage and goes on to the catalogue. The history lists no frame's address,
and frames are often denied storage, so they keep the redirect. A tab that is denied storage falls back to the fragment, as does an earlier release's `launch.js` during an upgrade.

**What was considered.** A fragment that is good only once in a browser could still be copied out of the history.

**Test.** "a launch in a tab leaves no address that signs the next person in" in `web/test/browser/launch.test.ts` failed before the fix. The script and its control exit 0.
