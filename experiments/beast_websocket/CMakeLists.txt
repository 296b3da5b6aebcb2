# Built on request.
add_executable(fanout_beast EXCLUDE_FROM_ALL beast_sender.cpp)
target_link_libraries(fanout_beast PRIVATE fanout_common)
