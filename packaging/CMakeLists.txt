# `cmake --build build --target deb` writes the Debian package into build/.

install(TARGETS convoy RUNTIME DESTINATION bin)
install(FILES convoy.toml alerts.yml DESTINATION share/convoy)
install(FILES modules.conf DESTINATION lib/modules-load.d RENAME convoy.conf)
install(FILES convoy-backup.service convoy-backup.timer convoy-etcd.service
        DESTINATION /lib/systemd/system)
install(PROGRAMS run-etcd DESTINATION libexec/convoy)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ DESTINATION share/doc/convoy)
install(FILES ${PROJECT_SOURCE_DIR}/CHANGELOG.md DESTINATION share/doc/convoy)
# The installed manual has no checkout beside it, so its links into one become paths in the text.
install(CODE [=[
  file(GLOB pages $ENV{DESTDIR}${CMAKE_INSTALL_PREFIX}/share/doc/convoy/*.md)
  foreach(page ${pages})
    file(READ ${page} text)
    string(REPLACE "](docs/" "](" text "${text}")
    string(REPLACE "](journal/" "](../journal/" text "${text}")
    string(REPLACE "](../CHANGELOG.md" "](CHANGELOG.md" text "${text}")
    string(REGEX REPLACE "\\[([^][]*)\\]\\(\\.\\./([^)]*)\\)" "\\1 (`\\2` in the source)" text "${text}")
    file(WRITE ${page} "${text}")
  endforeach()
]=])
foreach(role stream edge store director studio)
  set(capabilities "")
  set(more "")
  if(role STREQUAL edge)
    set(capabilities CAP_NET_BIND_SERVICE)
  elseif(role STREQUAL store)
    set(more "\n# To an edge, replicas that wait for a core look frozen, and its victims would go back.\nNice=-5\n")
  elseif(role STREQUAL studio)
    file(READ studio-lines.conf more)
  endif()
  set(unit ${CMAKE_CURRENT_BINARY_DIR}/convoy-${role}@.service)
  configure_file(convoy-role@.service.in ${unit} @ONLY)
  install(FILES ${unit} DESTINATION /lib/systemd/system)
endforeach()

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "Aulavista")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "video-on-demand cluster that merges nearby streams")
set(CPACK_PACKAGE_DESCRIPTION
    "Convoy serves lectures to many viewers at once. It steers streams that are
close together until they merge, and keeps each student's resume position.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION video)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS adduser)
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS ffmpeg)
# Debian's etcd starts a unit of its own when it is installed, and most machines need none.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "etcd-server, nginx | haproxy, prometheus")
foreach(file postinst prerm postrm)
  list(APPEND CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/${file})
endforeach()
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)

# Unlike CPack's own target, this builds the program alone and not the tests.
add_custom_target(deb COMMAND ${CMAKE_CPACK_COMMAND} DEPENDS convoy
                  WORKING_DIRECTORY ${PROJECT_BINARY_DIR})
