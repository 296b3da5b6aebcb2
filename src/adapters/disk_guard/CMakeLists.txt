# It runs inside other programs, so it takes no sanitizer, and none of the C library's wrappers.
add_library(disk_guard MODULE preloaded.cpp)
set_target_properties(
  disk_guard PROPERTIES COMPILE_OPTIONS "-Wall;-Wextra;-U_FORTIFY_SOURCE;-fno-sanitize=all"
                        LINK_OPTIONS "-s;-Wl,--as-needed;-fno-sanitize=all")
target_include_directories(disk_guard PRIVATE ${PROJECT_SOURCE_DIR}/src)

set(image ${CMAKE_CURRENT_BINARY_DIR}/libdisk_guard.so)
add_library(convoy_disk_guard STATIC image.cpp)
add_dependencies(convoy_disk_guard disk_guard)
set_source_files_properties(image.cpp PROPERTIES OBJECT_DEPENDS ${image})
target_compile_definitions(convoy_disk_guard PRIVATE CONVOY_DISK_GUARD="${image}")
target_include_directories(convoy_disk_guard PUBLIC ${PROJECT_SOURCE_DIR}/src)
