# With no director, `lectures restored` stopped at the first closed lecture

**State:** fixed
**Cost:** none

Found by an independent tester (a model). It exited with 2, began no generation and repeated no erasure.

**Cause.** The failure to announce a hidden lecture was not caught.

**Fix.** It says so, goes on and exits with 1. Nodes read the closings in the library.

**Test.** `test_a_restore_goes_to_its_end_with_no_director`.
