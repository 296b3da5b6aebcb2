# With no quorum, every lecture looked unwatched

**State:** fixed

**Cost:** none

Found by an independent tester (a model), who froze three of five replicas and reloaded the course's page.

**Cause.** The page drew a lecture for which it had no answer like one with no place.

**Fix.** `/v1/places` names the lectures that it could not read. The page then says that progress cannot be looked up, as it does when no edge answers, and keeps what it knew.

**Test.** `web/test/browser/screens.test.ts`, "with no quorum, the course's page says that progress cannot be looked up".
