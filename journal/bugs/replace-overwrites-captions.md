# `replace` deleted captions that no option named

**State:** fixed
**Cost:** none

An independent tester (a model) found it. A recording's automatic subtitle track took the place of the lecture's corrected
captions.

**Cause.** An extracted track yielded only to captions in the request.

**Fix.** It also yields to the lecture's own, with a warning. `--remove-captions` lets it in.

**Test.** `IngestTest.AReplacementKeepsTheCaptionsAndTheKeyInterval`. It failed before the fix. The script and its control
exit 0.
