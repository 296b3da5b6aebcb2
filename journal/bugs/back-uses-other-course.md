# Back within one page still used another course's token

**State:** fixed

**Cost:** That Back loads the page again.

Found by an independent tester (a model). Two catalogue links differed only by their fragments. Back to the first course's lecture
said that the student had no access.

**Cause.** [The earlier fix](back-uses-other-courses-token.md) chose the token when a page loaded, and this Back loads none.

**Fix.** The page loads again when the history goes to an entry of another sign-in.

**Tests.** "so does Back from a link that differed only by its token" in `web/test/browser/interface.test.ts` failed before the
fix. The script and its control exit 0.
