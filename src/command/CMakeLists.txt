# Redis's scripts are written for Lua 5.1. Its C++ form unwinds with exceptions.
find_package(PkgConfig REQUIRED)
pkg_check_modules(LUA REQUIRED IMPORTED_TARGET GLOBAL lua5.1-c++)

gimbal_layer(command gimbal_crypto gimbal_tablet PkgConfig::LUA isal lzf)
gimbal_fuzzer(request gimbal_command)
gimbal_fuzzer(script gimbal_command)

# To bring the page up to date: build/command_docs > docs/commands.md
add_executable(command_docs EXCLUDE_FROM_ALL docs_main.cc)
target_link_libraries(command_docs PRIVATE gimbal_command)
add_dependencies(unit_tests command_docs)
add_test(NAME command_docs_are_current
         COMMAND sh -c "\"$0\" | diff \"$1\" -" $<TARGET_FILE:command_docs>
                 ${PROJECT_SOURCE_DIR}/docs/commands.md)

# Likewise: build/command_traits > src/client/command_traits.inc
add_executable(command_traits EXCLUDE_FROM_ALL traits_main.cc)
target_link_libraries(command_traits PRIVATE gimbal_command)
add_dependencies(unit_tests command_traits)
add_test(NAME command_traits_are_current
         COMMAND sh -c "\"$0\" | diff \"$1\" -" $<TARGET_FILE:command_traits>
                 ${PROJECT_SOURCE_DIR}/src/client/command_traits.inc)

find_package(benchmark REQUIRED)
add_executable(request_benchmark EXCLUDE_FROM_ALL request_benchmark.cc)
target_link_libraries(request_benchmark PRIVATE gimbal_command benchmark::benchmark)
