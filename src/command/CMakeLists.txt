gimbal_layer(command gimbal_crypto gimbal_tablet)
target_compile_definitions(gimbal_command PRIVATE GIMBAL_VERSION="${PROJECT_VERSION}")
gimbal_fuzzer(request gimbal_command)

# To bring the page up to date: build/command_docs > docs/commands.md
add_executable(command_docs EXCLUDE_FROM_ALL docs_main.cc)
target_link_libraries(command_docs PRIVATE gimbal_command)
add_dependencies(unit_tests command_docs)
add_test(NAME command_docs_are_current
         COMMAND sh -c "\"$0\" | diff \"$1\" -" $<TARGET_FILE:command_docs>
                 ${PROJECT_SOURCE_DIR}/docs/commands.md)

find_package(benchmark REQUIRED)
add_executable(request_benchmark EXCLUDE_FROM_ALL request_benchmark.cc)
target_link_libraries(request_benchmark PRIVATE gimbal_command benchmark::benchmark)
