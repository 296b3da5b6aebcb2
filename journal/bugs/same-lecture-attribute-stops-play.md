# Setting `lecture` to the value that it had stopped the lecture

**State:** fixed
**Cost:** none

An independent tester (a model) found it. A page wrote all its attributes again to renew the token.

**Cause.** The element never compared the old value with the new.

**Fix.** It loads again only if `lecture` or `server` has changed, or the last load was refused.

**Test.** "a page that writes the same lecture and server again does not stop it" in `web/test/browser/place.test.ts`.
