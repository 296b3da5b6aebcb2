# Objects, so that in a test that links this directly they take the place of the product's. Only
# this copy of the store has the planted bugs.
set(store ${PROJECT_SOURCE_DIR}/src/roles/store)
add_library(convoy_store_support OBJECT simulated_disk.cpp simulated_node.cpp
            ${store}/quorum.cpp ${store}/replica.cpp ${store}/replica_requests.cpp
            ${store}/follower.cpp ${store}/store_client.cpp ${store}/layout_vote.cpp
            ${store}/retention.cpp)
target_compile_definitions(convoy_store_support PUBLIC CONVOY_PLANTED_BUGS)
target_link_libraries(convoy_store_support PUBLIC convoy_store convoy_test_support)
