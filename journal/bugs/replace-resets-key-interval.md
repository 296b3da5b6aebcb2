# `replace` reset the key interval

**State:** fixed
**Cost:** none

An independent tester (a model) found it. A lecture ingested with `--key-interval 25` had 50 after a replacement.

**Cause.** The request could not say that the option was left out.

**Fix.** It is optional, and a replacement takes the old recording's if that had a picture.

**Test.** `IngestTest.AReplacementKeepsTheCaptionsAndTheKeyInterval`. It failed before the fix. The script and its control
exit 0.
