convoy_library(positions convoy_core)
target_compile_definitions(convoy_positions PUBLIC XXH_INLINE_ALL)
# GCC 12 takes the move of a small_vector for a read past its end.
target_compile_options(convoy_positions PUBLIC $<$<CXX_COMPILER_ID:GNU>:-Wno-stringop-overread>)
