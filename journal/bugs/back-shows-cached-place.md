# After Back, the place came from the browser's cache

**State:** fixed

**Cost:** a repeated request from another origin may need its preflight again

Found by an independent tester (a model). The page offered 5:00 where 30:00 was saved.

**Cause.** The answers have no rule for caches, so a load from the history took them from there.

**Fix.** The player asks with `no-store` for all but posters and captions.

**Tests.** "Back uses the sign-in of its own course, and the place of today" in `web/test/browser/interface.test.ts` covers this
and [the sign-in's bug](back-uses-other-courses-token.md) together, and failed before the two fixes. The script and its control
exit 0.
