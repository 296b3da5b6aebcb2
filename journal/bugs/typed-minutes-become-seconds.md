# A time typed as `45.30` was taken for 45 seconds

**State:** fixed
**Cost:** seconds with two decimals need their minutes, as `0:45.30`

Found by an independent tester (a model). Chapters at `0.45` and `1.30` were saved at 0.44 s and 1.32 s. The same end of a trim would have cut a lecture to its first seconds.

**Cause.** Teachers' times were read like those in a link, where a point begins a fraction. Many people write it between minutes and seconds.

**Fix.** The studio's page refuses that form, and shows how to write a time.

**Test.** The chapters' test in `studio.test.ts`.
