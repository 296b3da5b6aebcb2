# Course pages that were left open used up an edge's allowance for progress

**State:** fixed
**Cost:** a page that nobody has touched for a time may lag other devices by as long again; a touch brings it up to date at the next refresh

An independent tester (a model) found it, in a fix that no release had. With 800 idle pages of 48 lectures on one edge, 5 and 3 of 8 new pages said that progress cannot be looked up.

**Cause.** Each visible page read every card's place every 20 s, so 417 pages filled the edge's 1,000 reads a second for good. A refused refresh asked again for 20 s, and then raised the message over cards that were right.

**Fix.** A page that nobody touches doubles its wait each time, so it refreshes 7 times in its first hour and not 180. A timed refresh asks once, and keeps quiet if the edge is busy. The edge still does not tell a refresh from a first load, which has the advantage only of asking again.

**Test.** "a page that nobody touches asks for progress ever more seldom" in `web/test/browser/course.test.ts`, and "a routine refresh that finds the edge busy asks once, and keeps quiet" in `web/test/progress.test.ts`.
