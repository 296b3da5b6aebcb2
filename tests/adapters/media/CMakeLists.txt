convoy_test(media convoy_media)
target_compile_definitions(media_test PRIVATE FORMAT_1_FOLDER="${CMAKE_CURRENT_SOURCE_DIR}/format-1"
                                              FORMAT_2_FOLDER="${CMAKE_CURRENT_SOURCE_DIR}/format-2")
