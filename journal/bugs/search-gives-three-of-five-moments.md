# The search gave three moments where five are promised

**State:** fixed

**Cost:** a lecture's tracks are each searched

An independent tester (a model) found it. A word that was spoken eight times gave three moments.

**Cause.** Five rows were taken, and those with the same moment merged afterwards. All five could also come from the first track, though another had earlier ones.

**Fix.** Each track is read until it has given five different moments, and the earliest five of all are kept.

**Test.** `CaptionIndexTest.AgreesWithAPlainScanOfRandomCaptions`.
