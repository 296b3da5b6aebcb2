convoy_test(record convoy_positions)
target_compile_definitions(record_test PRIVATE SAMPLES="${CMAKE_CURRENT_SOURCE_DIR}")
