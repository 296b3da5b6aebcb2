include_guard(GLOBAL)
find_program(ESBUILD esbuild REQUIRED)

# The libraries that the pages ship, as web/package-lock.json pins them: an Opus decoder for browsers
# that have none, hls.js and a tus client. A machine that cannot reach npm can do without them.
set(CONVOY_WEB_LIBRARIES ${PROJECT_BINARY_DIR}/web_libraries)
set(lock ${PROJECT_SOURCE_DIR}/web/package-lock.json)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${lock})
if(${lock} IS_NEWER_THAN ${CONVOY_WEB_LIBRARIES}/node_modules/.package-lock.json)
  file(COPY ${PROJECT_SOURCE_DIR}/web/package.json ${lock} DESTINATION ${CONVOY_WEB_LIBRARIES})
  execute_process(
    COMMAND npm ci --omit=dev --ignore-scripts --no-audit --no-fund --prefer-offline --loglevel=error
    WORKING_DIRECTORY ${CONVOY_WEB_LIBRARIES} OUTPUT_QUIET TIMEOUT 120)
endif()
if(EXISTS ${CONVOY_WEB_LIBRARIES}/node_modules/.package-lock.json)
  set(CONVOY_LIBRARY_ENTRIES player/hls.ts player/opus.ts studio/tus.ts)
else()
  message(WARNING "npm could not fetch the pages' libraries. This build will play no sound on iOS "
                  "before 26 or in Firefox for Android, and HLS only on iPhones. The teacher's page "
                  "cannot upload.")
endif()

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
    COMMAND ${CMAKE_COMMAND} -E env NODE_PATH=${CONVOY_WEB_LIBRARIES}/node_modules
            ${ESBUILD} ${scripts} --bundle --minify --format=esm --target=es2022 --log-level=warning
            --loader:.css=text --loader:.html=text --entry-names=[name] --outdir=${bundle}
    COMMAND ${CMAKE_COMMAND} -E copy ${entries} ${bundle}
    COMMAND ${CMAKE_COMMAND} -DFOLDER=${bundle} -DFUNCTION=${function}
            -P ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/embed.cmake
    DEPENDS ${scripts} ${entries} ${sources} ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/embed.cmake
    VERBATIM)
  target_sources(${target} PRIVATE ${bundle}.cpp)
endfunction()
