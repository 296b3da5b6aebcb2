add_executable(store_size main.cpp)
target_link_libraries(store_size PRIVATE convoy_cli convoy_rocksdb)
