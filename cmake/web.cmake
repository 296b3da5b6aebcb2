include_guard(GLOBAL)
find_program(ESBUILD esbuild REQUIRED)

# convoy_embed_web(TARGET FUNCTION ENTRIES...) bundles the entries (.ts, .css, .html or .svg, by
# their paths in web/) and defines `std::span<const convoy::WebFile> convoy::FUNCTION()` in TARGET.
# a/b.ts becomes the file "b.js". A script that imports x.css or x.html gets it as a string.
# A change anywhere in a script's folder bundles them again.
function(convoy_embed_web target function)
  set(bundle ${CMAKE_CURRENT_BINARY_DIR}/${function})
  set(entries ${ARGN})
  list(TRANSFORM entries PREPEND ${PROJECT_SOURCE_DIR}/web/)
  set(scripts ${entries})
  list(FILTER scripts INCLUDE REGEX "\\.ts$")
  list(FILTER entries EXCLUDE REGEX "\\.ts$")
  set(patterns ${scripts})
  list(TRANSFORM patterns REPLACE "[^/]+$" "*")
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${patterns})
  add_custom_command(
    OUTPUT ${bundle}.cpp
    COMMAND ${CMAKE_COMMAND} -E rm -rf ${bundle}
    COMMAND ${ESBUILD} ${scripts} --bundle --minify --format=esm --target=es2022 --log-level=warning
            --loader:.css=text --loader:.html=text --entry-names=[name] --outdir=${bundle}
    COMMAND ${CMAKE_COMMAND} -E copy ${entries} ${bundle}
    COMMAND ${CMAKE_COMMAND} -DFOLDER=${bundle} -DFUNCTION=${function}
            -P ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/embed.cmake
    DEPENDS ${scripts} ${entries} ${sources} ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/embed.cmake
    VERBATIM)
  target_sources(${target} PRIVATE ${bundle}.cpp)
endfunction()
