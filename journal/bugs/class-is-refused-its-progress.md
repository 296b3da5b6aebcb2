# Of 30 students who opened a course's page together, 24 were refused their progress

**State:** fixed
**Cost:** none

An independent tester (a model) found it. Their pages then said for 20 s that it could not be looked up. A refusal for the lectures beyond the first 48 dropped those from *Continue watching* with no word.

**Cause.** An edge tells of 1,000 lectures a second, so that pages cannot crowd out saves. The page took a 429 for an outage.

**Fix.** It waits its turn, with growing and random delays, for up to 20 s. The message covers the further lectures too.

**Test.** "a class that comes at once gets its progress in turn" in `web/test/progress.test.ts`.
