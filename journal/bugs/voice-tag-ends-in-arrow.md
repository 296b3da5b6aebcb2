# A caption's tag that ended in an arrow would end its cue in a browser

**State:** fixed
**Cost:** none

The fuzzer found it. The words `<v A --> B` were stored as they were.

**Cause.** They passed for a tag that names a voice, so the arrow was not escaped.

**Fix.** What ends in an arrow is no tag.

**Test.** `CaptionsTest.TextStaysText`, and the input among the seeds of the fuzzer, which aborts on it without the fix.
