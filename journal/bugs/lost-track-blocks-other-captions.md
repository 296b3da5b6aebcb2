# A lost caption file kept all other captions out

**State:** fixed
**Cost:** a track that cannot be read does not count towards the limit

An independent tester (a model) found it. Every upload of captions for that lecture got 503.

**Cause.** The check of a lecture's total read every track, and threw at the lost one.

**Fix.** Such a track counts as empty. The making of copies checks the total again.

**Test.** `StoredCaptions.ALostTrackKeepsNoOtherOut`.
