# `cmake --install build` and `./dev package`. The client library's own part is in src/client.
include(GNUInstallDirs)
set(packaging ${PROJECT_SOURCE_DIR}/packaging)
set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME program)

install(TARGETS gimbal)
install(DIRECTORY ${packaging}/systemd/ DESTINATION lib/systemd/system)
install(FILES ${packaging}/sysusers.conf DESTINATION lib/sysusers.d RENAME gimbal.conf)
install(DIRECTORY ${packaging}/etc ${packaging}/prometheus DESTINATION ${CMAKE_INSTALL_DATADIR}/gimbal)
# The documents keep the layout of the source tree, so that their links to each other still work.
set(documents ${CMAKE_INSTALL_DATADIR}/doc/gimbal)
install(FILES README.md CHANGELOG.md CONTRIBUTING.md LICENSE DESTINATION ${documents})
install(DIRECTORY docs journal examples packaging DESTINATION ${documents}
        PATTERN node_modules EXCLUDE PATTERN __pycache__ EXCLUDE PATTERN debian EXCLUDE
        PATTERN secrets EXCLUDE)
install(FILES LICENSE DESTINATION ${documents} RENAME copyright)
# Only in the package, where dpkg keeps it from overwriting an operator's changes.
install(DIRECTORY ${packaging}/etc/ DESTINATION /etc/gimbal COMPONENT settings EXCLUDE_FROM_ALL)

set(CPACK_GENERATOR DEB)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_COMPONENTS_ALL program settings client)
set(CPACK_COMPONENT_PROGRAM_GROUP server)
set(CPACK_COMPONENT_SETTINGS_GROUP server)
set(CPACK_PACKAGE_CONTACT "The Gimbal authors")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "in-memory key-value store that moves data while it serves")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)

set(CPACK_DEBIAN_SERVER_PACKAGE_NAME gimbal)
set(CPACK_DEBIAN_SERVER_PACKAGE_SECTION database)
set(CPACK_DEBIAN_SERVER_DESCRIPTION "The server, the coordinator and the admin commands.")
set(CPACK_DEBIAN_SERVER_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_SERVER_PACKAGE_DEPENDS "systemd | systemd-standalone-sysusers")
set(CPACK_DEBIAN_SERVER_PACKAGE_SUGGESTS "etcd-server, prometheus, redis-tools")
file(GLOB CPACK_DEBIAN_SERVER_PACKAGE_CONTROL_EXTRA ${packaging}/debian/*)

set(CPACK_DEBIAN_CLIENT_PACKAGE_NAME libgimbal-client-dev)
set(CPACK_DEBIAN_CLIENT_PACKAGE_SECTION libdevel)
set(CPACK_DEBIAN_CLIENT_PACKAGE_DEPENDS libssl-dev)
set(CPACK_DEBIAN_CLIENT_DESCRIPTION "The C++ client library, with its CMake package.")
include(CPack)
