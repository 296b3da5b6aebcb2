# One program holds every target. `run` builds it with clang and libFuzzer. In any other build the
# targets run their seeds as tests, so they keep compiling and past finds stay fixed.
add_library(convoy_fuzz_targets OBJECT cluster_target.cpp file_targets.cpp ingest_targets.cpp
                                       peer_targets.cpp studio_target.cpp tls_target.cpp wire_targets.cpp)
set(uses convoy_fuzz_targets convoy_edge convoy_stream convoy_load convoy_media convoy_simulated_etcd
         convoy_backups convoy_search convoy_studio convoy_store_support)
target_include_directories(convoy_fuzz_targets PUBLIC ${PROJECT_SOURCE_DIR}/tests)
list(SUBLIST uses 1 -1 libraries)
target_link_libraries(convoy_fuzz_targets PUBLIC ${libraries} GTest::gtest)

if(CMAKE_CXX_FLAGS MATCHES "fuzzer-no-link")
  add_executable(convoy_fuzz fuzzer_main.cpp)
  target_link_options(convoy_fuzz PRIVATE -fsanitize=fuzzer)
  target_link_libraries(convoy_fuzz PRIVATE ${uses})
else()
  add_executable(fuzz_test seeds_test.cpp fuzzer_main.cpp)
  target_compile_definitions(fuzz_test PRIVATE SEED_FOLDER="${CMAKE_CURRENT_SOURCE_DIR}/seeds")
  target_link_libraries(fuzz_test PRIVATE ${uses} GTest::gtest_main)
  gtest_discover_tests(fuzz_test TEST_PREFIX fuzz. DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
endif()
