# A last save kept trying a token whose key was retired

**State:** fixed
**Cost:** none

An independent tester (a model) suspected it from the code, and a test in virtual time showed it. It was not tried on a real cluster. The page had a good new token with other permissions,
the lecture was closed with its edge dead, and up to 5 s of the place were lost.

**Cause.** [A closed lecture keeps to the token that an edge has taken for it](next-lectures-token-drops-save.md), and did so until that expired.

**Fix.** A token that an edge answers with 401 is no longer preferred. A browser tells nothing of a refused handshake, so that is learnt over HTTP, after six have failed.

**Test.** "a last save whose own token is no longer taken is made with the page's" in `web/test/consent.test.ts` fails without the fix.
