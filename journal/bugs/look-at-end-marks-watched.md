# A look at the last minute marked a lecture "Watched"

**State:** fixed

**Cost:** [look-up-removes-watched](look-up-removes-watched.md) was open again, until saves named what was played

Found by an independent tester (a model). A student followed a link into the last 2%, and later began the lecture by another link. Continue watching left it out.

**Cause.** Any kept place near the end counted as a finished lecture, and a viewing replaces only the place from which it continued.

**Fix.** That rule is undone, with `furthest` in `/places`, which no release had. A finished lecture that is offered again does less harm than an unfinished one that is hidden.

**Test.** `web/test/browser/screens.test.ts`, "a look at a lecture's end does not hide later progress".
