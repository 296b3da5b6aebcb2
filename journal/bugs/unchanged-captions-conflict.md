# A colleague's other edit keeps an open editor from replacing captions

**State:** open

**Cost:** none

Found by an independent tester (a model). The teacher gets a conflict although the captions are unchanged, and must open the lecture again.

**Cause.** [The guard for a colleague's captions](own-save-hides-colleagues-captions.md) goes by the whole lecture's revision.

**Why it stays.** No fix was tried, and the bug that it replaces lost captions.

**Test.** None.
