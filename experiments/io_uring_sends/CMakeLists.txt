# Built on request, and needs liburing-dev.
add_executable(fanout_io_uring EXCLUDE_FROM_ALL io_uring_sender.cpp)
target_link_libraries(fanout_io_uring PRIVATE fanout_common uring)
