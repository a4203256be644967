# With it the fuzzers search for new inputs instead of replaying old ones; ten minutes of each found
# nothing (journal/who-may-connect.md). It is off because it needs Clang; turn it on after changing
# a parser, as the fuzz preset does.
option(GIMBAL_FUZZ "Link the fuzzers with libFuzzer; needs Clang" OFF)

# gimbal_fuzzer(NAME libraries...) makes the program NAME_fuzz from NAME_fuzz.cc, and a test that
# replays the files in corpus/NAME beside it. Outside the "fuzz" preset, replaying is all that it can do.
function(gimbal_fuzzer name)
  add_executable(${name}_fuzz EXCLUDE_FROM_ALL ${name}_fuzz.cc)
  target_link_libraries(${name}_fuzz PRIVATE ${ARGN})
  if(GIMBAL_FUZZ)
    target_link_options(${name}_fuzz PRIVATE -fsanitize=fuzzer)
  else()
    target_sources(${name}_fuzz PRIVATE ${PROJECT_SOURCE_DIR}/src/base/fuzz_replay_main.cc)
  endif()
  file(GLOB corpus CONFIGURE_DEPENDS corpus/${name}/*)
  add_test(NAME ${name}_corpus COMMAND ${name}_fuzz ${corpus})
  add_dependencies(unit_tests ${name}_fuzz)
endfunction()
