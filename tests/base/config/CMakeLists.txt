convoy_test(config convoy_config)
target_compile_definitions(config_test PRIVATE
                           PACKAGED_CONFIG="${PROJECT_SOURCE_DIR}/packaging/convoy.toml"
                           RELEASED="${CMAKE_CURRENT_SOURCE_DIR}/released")
