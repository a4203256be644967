# gimbal_layer(NAME [libraries...]) makes the library gimbal_NAME from the current folder, and the
# test program NAME_test from its *_test.cc files. Programs (*_main.cc), microbenchmarks
# (*_benchmark.cc) and fuzzers (*_fuzz.cc) are left for the folder to declare.
function(gimbal_layer name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  set(tests ${sources})
  list(FILTER tests INCLUDE REGEX "_test\\.cc$")
  list(FILTER sources EXCLUDE REGEX "_(test|main|benchmark|fuzz)\\.cc$")

  add_library(gimbal_${name} STATIC ${sources})
  target_include_directories(gimbal_${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_link_libraries(gimbal_${name} PUBLIC ${ARGN})

  if(tests)
    add_executable(${name}_test EXCLUDE_FROM_ALL ${tests})
    target_link_libraries(${name}_test PRIVATE gimbal_${name} GTest::gmock GTest::gtest_main)
    add_test(NAME ${name} COMMAND ${name}_test)
    add_dependencies(unit_tests ${name}_test)
  endif()
endfunction()

add_custom_target(unit_tests)
