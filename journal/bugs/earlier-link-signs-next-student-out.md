# After an outage, the earlier student's link won

**State:** fixed
**Cost:** none

An independent tester (a model) found it. Two links waited in one browser, and the first to retry signed in.

**Cause.** Neither said whose it was while it waited.

**Fix.** [That of the link which undid a Sign out](waiting-link-undoes-sign-out.md).

**Test.** "of two links that wait…" in `web/test/browser/tabs.test.ts`. It fails without the fix.
