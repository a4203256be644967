find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

gimbal_layer(cli gimbal_bench gimbal_check gimbal_node gimbal_transfer
             CLI11::CLI11 nlohmann_json::nlohmann_json)

add_executable(gimbal gimbal_main.cc)
target_compile_definitions(gimbal PRIVATE GIMBAL_VERSION="${PROJECT_VERSION}")
# Nothing refers to a subcommand's file, which registers itself, so the linker must be told to keep it.
target_link_libraries(gimbal PRIVATE "$<LINK_LIBRARY:WHOLE_ARCHIVE,gimbal_cli>")

# See journal/the-request-path.md. Sanitizers bring their own allocator.
if(NOT GIMBAL_SANITIZE)
  target_link_libraries(gimbal PRIVATE jemalloc)
endif()
