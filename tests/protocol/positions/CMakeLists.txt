convoy_test(record convoy_positions)
# GCC 12 takes the move of a small_vector for a read past its end.
target_compile_options(record_test PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-stringop-overread>)
