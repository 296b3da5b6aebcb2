# With no studio listed, `erase` succeeded and left the summaries

**State:** fixed
**Cost:** with no studio, `erase`, `export` and `lectures restored` list two folders of the library, and fail until a studio is added or those are deleted

Found by an independent tester (a model). A studio was taken out of the settings. The next one showed the erased student's viewings.

**Cause.** No studio was taken to mean no summaries.

**Fix.** The commands look in the library, and fail if it has summaries or figures. On a machine with no library they cannot look, and warn. Failing there would stop every erasure in a cluster that never had a studio and keeps its ledger on a machine of the store.

**Test.** `test_no_command_passes_over_the_summaries_that_a_former_studio_has_left`.
