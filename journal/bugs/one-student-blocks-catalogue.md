# One student's searches stopped the catalogue for all

**State:** fixed

**Cost:** A search may have 1,024 bytes. A student with 16 lists, or 96 posters and captions, unanswered gets 429.

Found by an independent tester (a model). After 1,000 searches of 15 KB, another student's list took over 10 s.

**Cause.** A search of any length went through ICU, and one student could fill the queue.

**Fix.** Both are limited. The refusal is not 503, for which a proxy would take the flood to the next edge.

**Tests.** `LectureSiteTest.OneStudentCannotKeepTheCatalogueFromAnother` failed before the fix. The limit for files shares its
code, and has no test of its own.

**Scripts.** `one-student-blocks-catalogue` exits 0, and its control 0.
