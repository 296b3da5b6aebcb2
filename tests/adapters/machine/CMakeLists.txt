convoy_test(machine convoy_machine)
target_compile_definitions(machine_test PRIVATE $<$<BOOL:${CONVOY_SANITIZE}>:CONVOY_SANITIZE>)
