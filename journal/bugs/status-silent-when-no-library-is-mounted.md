# With the library mounted nowhere, status showed no trouble, and `lectures` an empty list

**State:** fixed
**Cost:** `convoy lectures` exits with 2 on the cluster's folder until `lectures begin` has been run

Found by an independent tester (a model), who moved the library away and started the cluster, as after a reboot without its disk.
No student could watch. Every node was `up`, and `convoy lectures` said that nothing was ingested yet, and exited with 0.

**Cause.** The director tells a node with an empty folder only by comparing it with nodes that have lectures. The listing never asked which library is the cluster's.

**Fix.** A node that knows the cluster's library, and finds a bare folder, reports a trouble. It stays ready, for synthetic lectures. The listing refuses a bare folder as writers do.

**Tests.** `DiskLibraryTest.AFolderThatIsBareAtTheStartIsATroubleIfTheClusterHasALibrary`, and `test_a_bare_mount_point_is_no_empty_list` in `tests/library/test_own_library.py`. Both failed before the fix.
