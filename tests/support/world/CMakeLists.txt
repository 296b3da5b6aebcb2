convoy_library(test_support convoy_core)
target_include_directories(convoy_test_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
