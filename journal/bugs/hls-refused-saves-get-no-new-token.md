# On HLS, refused saves never asked for a new token

**State:** fixed
**Cost:** none

An independent tester (a model) found it. After a key was retired, a page that played from its buffer saved nothing more, and never called `refreshToken`.

**Cause.** Only a `GET` renewed the token after a 401.

**Fix.** Every request with a token goes through the same function.

**Test.** In `web/test/sitting.test.ts`, "a save that is refused for its token gets a new one".
