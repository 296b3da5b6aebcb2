# A restore of the library brought back an erased student's summaries and marks

**State:** fixed
**Cost:** a second file beside the ledger. It lacks the erasures of 0.6.0 and earlier, which [the command says](restored-vouches-for-unknown-erasures.md)

Found by an independent tester (a model), by reading. The manual told the operator to back up the whole library.

**Cause.** Only the position store's restore heeded the ledger.

**Fix.** `erase` notes the names by which the library knows the student, as those do not follow from the ledger's hashes. `lectures restored` has a studio erase again what is from before each erasure.

**Test.** `test_a_restore_brings_no_erased_student_back` in `tests/library/test_viewings.py`.
