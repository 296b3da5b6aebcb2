# CTest starts each test through this.
set(CMAKE_CROSSCOMPILING_EMULATOR ${PROJECT_SOURCE_DIR}/scripts/own-network)
convoy_test(end_to_end convoy_backups convoy_local convoy_media convoy_store convoy_wire)
target_compile_definitions(end_to_end_test PRIVATE CONVOY_PROGRAM="$<TARGET_FILE:convoy>")
add_dependencies(end_to_end_test convoy)
target_compile_definitions(end_to_end_test PRIVATE CONVOY_SANITIZED=$<BOOL:${CONVOY_SANITIZE}>)
target_compile_definitions(end_to_end_test PRIVATE FORMAT_1_FOLDER="${PROJECT_SOURCE_DIR}/tests/adapters/media/format-1")
