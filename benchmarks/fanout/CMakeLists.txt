# Built on request: benchmarks/fanout/run.sh names the targets.
set_property(DIRECTORY PROPERTY EXCLUDE_FROM_ALL TRUE)

add_library(fanout_common STATIC feed.cpp sender.cpp)
target_include_directories(fanout_common PUBLIC ${PROJECT_SOURCE_DIR}/benchmarks)
target_link_libraries(fanout_common PUBLIC convoy_auth convoy_config convoy_net convoy_wire)

add_executable(fanout main.cpp audience.cpp flood.cpp servers.cpp)
target_link_libraries(fanout PRIVATE fanout_common convoy_check convoy_local)

add_executable(greetings greetings.cpp servers.cpp)
target_link_libraries(greetings PRIVATE fanout_common convoy_check convoy_local mimalloc)

foreach(sender bare transport)
  add_executable(fanout_${sender} ${sender}_sender.cpp)
  target_link_libraries(fanout_${sender} PRIVATE fanout_common)
endforeach()
