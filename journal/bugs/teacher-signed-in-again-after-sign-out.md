# A teacher's tab signed itself in again after Sign out

**State:** fixed
**Cost:** none

An independent tester (a model) found it. He had pressed a link during an upload, and stayed when the browser asked.

**Cause.** The link handed the token over as a launch does, in `window.name`. It stayed there, and the reload after Sign out took it for a new launch.

**Fix.** Going to another page of the site is no launch. A tab uses what it keeps anyway. A frame carries the token in the fragment, and that counts only if nobody has signed out or in since.

**Test.** "a teacher who began to leave…" in `web/test/browser/uploading.test.ts`. It fails on 0.5.0.
