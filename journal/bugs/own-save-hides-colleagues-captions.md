# After a save of its own, an open editor overwrites a colleague's captions

**State:** fixed
**Cost:** one more request for each change of captions

An independent tester (a model) found it. Two teachers had one lecture open. One replaced its captions. The other saved the title, then replaced the captions too, and was told "Saved."

**Cause.** A change of captions named the revision of the editor's latest answer, which was later than the colleague's change. A description does not show that a track was replaced.

**Fix.** The editor keeps, for each track, the revision in which it first showed it. Only an unbroken chain of the page's own changes moves that on. A change of captions that succeeds only because a colleague has done the same is no link in that chain.
That refused too much, until [tracks got versions](unchanged-captions-conflict.md).

**Test.** "a save of its own lets no editor replace or delete a colleague's newer captions" in `web/test/browser/editing.test.ts`.
