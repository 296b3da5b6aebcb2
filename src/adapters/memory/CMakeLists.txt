convoy_library(memory)
if(NOT CONVOY_SANITIZE)
  # A lone stream costs an edge more with the C library's allocator (journal/lone-streams.md).
  find_library(MIMALLOC mimalloc REQUIRED)
  target_link_libraries(convoy_memory PUBLIC ${MIMALLOC})
  target_compile_definitions(convoy_memory PRIVATE CONVOY_HAS_MIMALLOC)
endif()
