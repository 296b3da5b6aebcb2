# It links none of Convoy's libraries, so that it cannot share a fault with them.
add_executable(bare_probe main.cpp machine.cpp paths.cpp)
target_link_libraries(bare_probe PRIVATE Threads::Threads)
