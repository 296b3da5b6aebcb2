find_library(ROCKSDB_LIBRARY rocksdb REQUIRED)
convoy_library(store convoy_core $<TARGET_NAME_IF_EXISTS:convoy_net> ${ROCKSDB_LIBRARY})
target_compile_definitions(convoy_store PUBLIC XXH_INLINE_ALL)
