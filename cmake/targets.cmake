include(GoogleTest)

# Adds every folder below the given ones that has a CMakeLists.txt.
macro(convoy_add_folders)
  foreach(parent ${ARGN})
    file(GLOB_RECURSE lists CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/${parent}/*/CMakeLists.txt)
    foreach(list ${lists})
      cmake_path(GET list PARENT_PATH folder)
      add_subdirectory(${folder})
    endforeach()
  endforeach()
endmacro()

# Optimising instrumented code takes most of a sanitized build's time, and gains nothing where the
# code only parses flags or states expectations.
function(convoy_skip_optimising target)
  target_compile_options(${target} PRIVATE $<$<BOOL:${CONVOY_SANITIZE}>:-O0>)
endfunction()

# convoy_library(NAME DEPENDENCIES...) makes convoy_NAME from this folder's .cpp and .proto files,
# and its subfolders' .cpp files.
# FOLDER/x.proto is included as "FOLDER/x.pb.h". A NAME_command.cpp file goes into the program.
function(convoy_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  file(GLOB commands CONFIGURE_DEPENDS *_command.cpp)
  file(GLOB protos CONFIGURE_DEPENDS *.proto)
  list(REMOVE_ITEM sources ${commands} "")
  set(generated ${PROJECT_BINARY_DIR}/generated)
  foreach(proto ${protos})
    cmake_path(RELATIVE_PATH proto BASE_DIRECTORY ${PROJECT_SOURCE_DIR}/src OUTPUT_VARIABLE stem)
    cmake_path(REMOVE_EXTENSION stem)
    add_custom_command(
      OUTPUT ${generated}/${stem}.pb.cc ${generated}/${stem}.pb.h
      COMMAND ${CMAKE_COMMAND} -E make_directory ${generated}
      COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${generated} ${proto}
      DEPENDS ${protos})
    list(APPEND sources ${generated}/${stem}.pb.cc)
  endforeach()
  cmake_path(RELATIVE_PATH CMAKE_CURRENT_SOURCE_DIR BASE_DIRECTORY ${PROJECT_SOURCE_DIR}
             OUTPUT_VARIABLE folder)
  if(folder MATCHES "^src/")
    file(GLOB_RECURSE files CONFIGURE_DEPENDS *.h *.cpp *.proto)
    set(check ${PROJECT_SOURCE_DIR}/cmake/check_includes.cmake)
    add_custom_command(
      OUTPUT includes_checked
      COMMAND ${CMAKE_COMMAND} -DFOLDER=${CMAKE_CURRENT_SOURCE_DIR} "-DDECLARED=${ARGN}" -P ${check}
      COMMAND ${CMAKE_COMMAND} -E touch includes_checked
      DEPENDS ${files} ${check}
      VERBATIM)
    list(APPEND sources includes_checked)
  endif()
  add_library(convoy_${name} STATIC ${sources})
  set_target_properties(convoy_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(convoy_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_include_directories(convoy_${name} SYSTEM PUBLIC ${generated})
  target_link_libraries(convoy_${name} PUBLIC ${ARGN})
  if(protos)
    target_link_libraries(convoy_${name} PUBLIC protobuf::libprotobuf)
  endif()
  if(commands)
    add_library(convoy_${name}_commands OBJECT ${commands})
    target_link_libraries(convoy_${name}_commands PUBLIC convoy_${name})
    convoy_skip_optimising(convoy_${name}_commands)
    set_property(GLOBAL APPEND PROPERTY CONVOY_COMMANDS convoy_${name}_commands)
  endif()
endfunction()

# convoy_test(NAME DEPENDENCIES...) makes NAME_test from this folder's .cpp files.
function(convoy_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  convoy_skip_optimising(${name}_test)
  # CTest cannot remember how long a test took if its name has spaces.
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST
                       DISCOVERY_TIMEOUT 60 NO_PRETTY_VALUES)
endfunction()
