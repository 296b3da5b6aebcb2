# A teacher who mended a caption file was told that the service was down

**State:** fixed
**Cost:** none

Found by an independent tester (a model). The file was still chosen from before it was saved again.

**Cause.** Chromium refuses to send a file that has changed since it was chosen, and the failure looks like the network's.

**Fix.** The page first reads a byte of the file, and if it cannot, asks the teacher to choose it again.

**Test.** "a caption file that has changed since it was chosen is not blamed on the service", in `studio.test.ts`.
