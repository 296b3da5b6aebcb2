add_executable(members_bench main.cpp ${PROJECT_SOURCE_DIR}/tests/roles/director/control_plane.cpp
               ${PROJECT_SOURCE_DIR}/tests/roles/store/cluster.cpp)
target_link_libraries(members_bench PRIVATE convoy_simulated_etcd convoy_store_support)
