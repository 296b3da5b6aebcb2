add_executable(tls_libraries EXCLUDE_FROM_ALL main.cpp)
target_link_libraries(tls_libraries PRIVATE ssl crypto)
