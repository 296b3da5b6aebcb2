# A colleague's other edit keeps an open editor from replacing captions

**State:** fixed

**Cost:** a new field in a teacher's description

Found by an independent tester (a model). The teacher gets a conflict although the captions are unchanged, and must open the lecture again.

**Cause.** [The guard for a colleague's captions](own-save-hides-colleagues-captions.md) goes by the whole lecture's revision.

**Fix.** A teacher's description gives each track a version. The page goes on if the track is as it first showed it, or as its own last change left it.

**Test.** "a colleague's other edit keeps no editor from replacing or deleting captions" in `web/test/browser/editing.test.ts`.
