find_library(ROCKSDB_LIBRARY rocksdb REQUIRED)
convoy_library(store convoy_core ${ROCKSDB_LIBRARY})
target_compile_definitions(convoy_store PUBLIC XXH_INLINE_ALL)
