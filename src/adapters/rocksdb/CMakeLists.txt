find_library(ROCKSDB_LIBRARY rocksdb REQUIRED)
find_library(LZ4_LIBRARY lz4 REQUIRED)
convoy_library(rocksdb convoy_backups convoy_core convoy_net convoy_positions ${ROCKSDB_LIBRARY} ${LZ4_LIBRARY})
