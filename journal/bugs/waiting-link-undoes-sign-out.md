# A link that waited for the store undid a Sign out

**State:** fixed
**Cost:** none

An independent tester (a model) found it. It signed its student in when the store came back.

**Cause.** A waiting link and Sign out both wrote "nobody" as the latest student, so the link could not tell them apart.

**Fix.** A link reserves the browser for its student, and gives way once anything else is written. It looks before each retry, so it is seldom spent for nothing.

**Test.** "nor does it undo a Sign out" in `web/test/browser/tabs.test.ts`. It fails without the fix.
