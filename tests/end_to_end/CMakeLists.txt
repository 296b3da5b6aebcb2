convoy_test(end_to_end convoy_local convoy_wire)
target_compile_definitions(end_to_end_test PRIVATE CONVOY_PROGRAM="$<TARGET_FILE:convoy>")
add_dependencies(end_to_end_test convoy)
target_compile_definitions(end_to_end_test PRIVATE CONVOY_SANITIZED=$<BOOL:${CONVOY_SANITIZE}>)
