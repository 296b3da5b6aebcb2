# A double click acted twice

**State:** fixed
**Cost:** none

An independent tester (a model) found it. The platform got two answers to Choose, and a take-over showed a conflict with itself.

**Cause.** Each click queued its work.

**Fix.** A page answers the platform once. A take-over is made from its question, which closes at the first click.

**Test.** "a take-over says what it does…" in `web/test/browser/editing.test.ts`, and the test of Deep Linking in `studio.test.ts`. It fails on 0.5.0.
