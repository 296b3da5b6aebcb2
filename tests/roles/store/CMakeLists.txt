convoy_test(store convoy_store_support convoy_backups convoy_edge convoy_rocksdb convoy_local)
add_dependencies(store_test convoy store_load)
target_compile_definitions(store_test PRIVATE CONVOY_PROGRAM="$<TARGET_FILE:convoy>"
                                              STORE_LOAD_PROGRAM="$<TARGET_FILE:store_load>"
                                              SAMPLES="${CMAKE_CURRENT_SOURCE_DIR}")
