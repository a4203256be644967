find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

gimbal_layer(cli gimbal_bench gimbal_check gimbal_node gimbal_transfer
             systemd CLI11::CLI11 nlohmann_json::nlohmann_json)

add_library(gimbal_main OBJECT gimbal_main.cc)
target_link_libraries(gimbal_main PRIVATE gimbal_cli)

# Nothing refers to a subcommand's file, which registers itself, so the linker must be told to keep it.
add_executable(gimbal $<TARGET_OBJECTS:gimbal_main>)
target_link_libraries(gimbal PRIVATE "$<LINK_LIBRARY:WHOLE_ARCHIVE,gimbal_cli>")

# See journal/the-request-path.md. Sanitizers bring their own allocator.
if(NOT GIMBAL_SANITIZE)
  target_link_libraries(gimbal PRIVATE jemalloc)
endif()

# For the tests of upgrades: the same program, as if one and two formats later.
foreach(ahead 1 2)
  add_executable(gimbal-ahead-${ahead} $<TARGET_OBJECTS:gimbal_main> ../wire/format.cc)
  target_compile_definitions(gimbal-ahead-${ahead} PRIVATE GIMBAL_FORMATS_AHEAD=${ahead})
  target_link_libraries(gimbal-ahead-${ahead} PRIVATE "$<LINK_LIBRARY:WHOLE_ARCHIVE,gimbal_cli>")
endforeach()

target_compile_definitions(cli_test PRIVATE GIMBAL_FORMATS_FOLDER="${CMAKE_CURRENT_SOURCE_DIR}/formats")
