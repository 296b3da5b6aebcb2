# Manage lectures lost the launch's language

**State:** fixed
**Cost:** none

An independent tester (a model) found it. A launch in Spanish, in an English browser, led to the teacher's page in English.

**Cause.** The link was fixed markup, with no `lang`.

**Fix.** It takes the query that the page's other links have.

**Test.** In `web/test/browser/studio.test.ts`, "Manage lectures keeps the launch's language". It fails without the fix.
