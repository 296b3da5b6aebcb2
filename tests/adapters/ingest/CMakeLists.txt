convoy_test(ingest convoy_ingest)
target_compile_definitions(ingest_test PRIVATE OLD_LECTURES="${PROJECT_SOURCE_DIR}/tests/adapters/media")
