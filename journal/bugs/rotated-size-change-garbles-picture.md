# A turned picture became garbage when its size changed

**State:** fixed
**Cost:** none

An independent tester (a model) found it. A portrait recording whose size halved was garbage from there on, with no warning.

**Cause.** FFmpeg put its own turning filters before Convoy's scaling, and they kept the first size.

**Fix.** Convoy reads the matrix, and turns the picture after it has scaled it. [The design](../pictures-and-edits.md) has the options.

**Test.** `TurnedPicturesTest`, and `ChangingPicturesTest.AnOrientationLastsFromItsKeyFrameToTheNext`.
