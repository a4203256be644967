gimbal_layer(client gimbal_base gimbal_command gimbal_crypto gimbal_io)
target_include_directories(gimbal_client PUBLIC ${CMAKE_CURRENT_SOURCE_DIR}/include)
gimbal_fuzzer(reply gimbal_client)

# What users install: the same code, with the few files that it needs from other layers, so that
# they need none of Gimbal's dependencies but OpenSSL.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)
set(package_folder ${CMAKE_INSTALL_LIBDIR}/cmake/GimbalClient)

set_target_properties(gimbal_client PROPERTIES POSITION_INDEPENDENT_CODE ON)
add_library(client_package STATIC $<TARGET_OBJECTS:gimbal_client> ../base/slot.cc ../base/wait_aof.cc
            ../base/written_slots.cc ../crypto/tls.cc ../io/net/address_lookup.cc ../io/net/resolver.cc
            ../command/collection/head.cc ../store/record/record.cc)
target_link_libraries(client_package PUBLIC ssl crypto pthread)
set_target_properties(client_package PROPERTIES
                      OUTPUT_NAME gimbal-client EXPORT_NAME client POSITION_INDEPENDENT_CODE ON)
target_include_directories(client_package PRIVATE .. INTERFACE
                           $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_compile_features(client_package PUBLIC cxx_std_20)

write_basic_package_version_file(GimbalClientConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(TARGETS client_package EXPORT GimbalClient COMPONENT client)
install(DIRECTORY include/ TYPE INCLUDE COMPONENT client)
install(EXPORT GimbalClient NAMESPACE Gimbal:: FILE GimbalClientConfig.cmake
        DESTINATION ${package_folder} COMPONENT client)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/GimbalClientConfigVersion.cmake
        DESTINATION ${package_folder} COMPONENT client)
