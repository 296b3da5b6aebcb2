convoy_test(store convoy_store_support convoy_backups convoy_edge convoy_rocksdb convoy_local
            convoy_place_judge)
add_dependencies(store_test convoy store_load)
target_compile_definitions(store_test PRIVATE CONVOY_PROGRAM="$<TARGET_FILE:convoy>"
                                              STORE_LOAD_PROGRAM="$<TARGET_FILE:store_load>"
                                              SAMPLES="${CMAKE_CURRENT_SOURCE_DIR}")
# GCC 12 takes the move of a small_vector for a read past its end.
target_compile_options(store_test PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-stringop-overread>)
