convoy_test(ownership convoy_edge convoy_stream convoy_player convoy_store_support convoy_place_judge)
target_sources(ownership_test PRIVATE ../roles/store/cluster.cpp)
# GCC 12 takes the move of a small_vector for a read past its end.
target_compile_options(ownership_test PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-stringop-overread>)
target_compile_definitions(ownership_test PRIVATE $<$<BOOL:${CONVOY_SANITIZE}>:CONVOY_SANITIZE>)
