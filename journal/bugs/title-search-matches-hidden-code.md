# A search matched a course's code that the student never sees

**State:** fixed

**Cost:** a token of one course no longer finds its lectures by that course's code

An independent tester (a model) found it. In the course BIG-1, "Tema 1" found every "Tema".

**Cause.** Titles and courses were always searched together, and "1" is in the code.

**Fix.** For a token of one course, whose page shows no codes, only the titles are searched.

**Test.** `LectureSiteTest.ASearchLeavesOutTheCodeOfAStudentsOnlyCourse`, and `web/test/browser/searching.test.ts`.
