# A second restore reused ids

**State:** fixed

**Cost:** a new field between nodes

**Found by** an independent tester (a model), on the real programs. After two restores in a row, an ingest got the id of a lost lecture.

**Cause.** The highest id was worked out from the kept editions, which the first generation erased.

**Fix.** Nodes keep the highest id by itself, and it never falls.

**Test.** `EditionsTest.TheHighestIdOutlastsAnyNumberOfEditsAndGenerations`, and `test_no_id_is_used_again_before_or_after_any_restore` in `tests/library/test_own_library.py`.
