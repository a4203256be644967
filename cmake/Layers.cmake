# Files that are compiled by themselves.
set(GIMBAL_UNBATCHED
    src/base/check.cc  # A fuzzer replaces it when it links.
    src/wire/format.cc  # The tests of upgrades replace it when they link.
    src/io/net/http_message.cc  # Boost is slow to compile, and this seldom changes.
    src/io/net/tcp_counts.cc  # The kernel's tcp.h clashes with the C library's.
    sim/cases/power_cut_swarm.cc)  # Its constants have common names.

# Names the batch of a file: its folder's, or in a large folder one of three, by its first letter.
# So a new file never moves another into a batch where its names clash.
function(gimbal_batch_of source result)
  cmake_path(GET source PARENT_PATH folder)
  cmake_path(GET source FILENAME name)
  file(GLOB neighbours ${folder}/*.cc)
  list(LENGTH neighbours count)
  cmake_path(RELATIVE_PATH folder)
  if(count LESS_EQUAL 16)
    set(letters "")
  elseif(name STRLESS "l")
    set(letters a-k)
  elseif(name STRLESS "q")
    set(letters l-p)
  else()
    set(letters q-z)
  endif()
  set(${result} ${folder}/${letters} PARENT_SCOPE)
endfunction()

# gimbal_batches(TARGET files...) compiles the files into the target in batches, so that headers are
# parsed once for many (journal/quick-ci.md). Private names must therefore differ within a folder.
# CMake's own unity builds would name the files by absolute paths, which ccache cannot share between
# checkouts, and would leave clang-tidy without a command for each file.
function(gimbal_batches target)
  foreach(source IN LISTS ARGN)
    cmake_path(RELATIVE_PATH source BASE_DIRECTORY ${PROJECT_SOURCE_DIR} OUTPUT_VARIABLE name)
    if(name IN_LIST GIMBAL_UNBATCHED)
      target_sources(${target} PRIVATE ${source})
      continue()
    endif()
    gimbal_batch_of(${source} batch)
    string(REGEX REPLACE "[./]+" "_" batch "${target}/${batch}/batch")
    list(APPEND batches ${batch})
    string(REGEX REPLACE "^src/" "" name ${name})
    string(APPEND ${batch} "#include \"${name}\"\n")
  endforeach()
  list(REMOVE_DUPLICATES batches)
  foreach(batch IN LISTS batches)
    file(CONFIGURE OUTPUT ${batch}.cc CONTENT "${${batch}}" @ONLY)
    target_sources(${target} PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/${batch}.cc)
  endforeach()

  # Gives clang-tidy and editors a command for each file. Nothing needs it to be built.
  add_library(${target}_files OBJECT EXCLUDE_FROM_ALL ${ARGN})
  foreach(property COMPILE_DEFINITIONS COMPILE_OPTIONS INCLUDE_DIRECTORIES)
    set_property(TARGET ${target}_files PROPERTY ${property} $<TARGET_PROPERTY:${target},${property}>)
  endforeach()
endfunction()

# gimbal_layer(NAME [libraries...]) makes the library gimbal_NAME from the current folder, and the
# test program NAME_test from its *_test.cc files. Programs (*_main.cc), microbenchmarks
# (*_benchmark.cc) and fuzzers (*_fuzz.cc) are left for the folder to declare.
function(gimbal_layer name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  set(tests ${sources})
  list(FILTER tests INCLUDE REGEX "_test\\.cc$")
  list(FILTER sources EXCLUDE REGEX "_(test|main|benchmark|fuzz)\\.cc$")

  add_library(gimbal_${name} STATIC)
  gimbal_batches(gimbal_${name} ${sources})
  target_include_directories(gimbal_${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_link_libraries(gimbal_${name} PUBLIC ${ARGN})

  if(tests)
    add_executable(${name}_test EXCLUDE_FROM_ALL)
    gimbal_batches(${name}_test ${tests})
    target_link_libraries(${name}_test PRIVATE gimbal_${name} GTest::gmock GTest::gtest_main)
    add_test(NAME ${name} COMMAND ${name}_test)
    add_dependencies(unit_tests ${name}_test)
  endif()
endfunction()

add_custom_target(unit_tests)
