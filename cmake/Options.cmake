# Sanitizers find memory errors and races. They are off because they slow the program; turn them on
# for tests, as the asan and tsan presets do. No gain was measured, and the journal has no entry for
# it.
set(GIMBAL_SANITIZE "" CACHE STRING "Sanitizers to build with, as for -fsanitize=")
# It shows that the simulator notices a broken safety rule: the first hunt had 34 of them, and
# needed six more stories (journal/what-the-simulator-found.md). It is off because such a program
# can lose data; turn it on only for that test, as the planted preset does.
option(GIMBAL_PLANTED_BUGS "Let the simulator switch safety rules off; never for real use" OFF)
# With 128 slots, a simulated server saves and loads its disk many times faster
# (journal/judging-recoveries.md). It is off because no client could use such a cluster; turn it on
# for long campaigns of swarm-of-disasters, as the few-slots preset does.
option(GIMBAL_FEW_SLOTS "Have 128 slots; only for the simulator" OFF)

add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers -fno-omit-frame-pointer
                    -ffile-prefix-map=${PROJECT_SOURCE_DIR}/=)

# GCC 12 reports these falsely inside std::string and std::optional.
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  add_compile_options(-Wno-restrict -Wno-maybe-uninitialized)
  # It takes every file of a batch for a header.
  add_compile_options(-Wno-subobject-linkage)
endif()

find_program(MOLD mold)
if(MOLD)
  add_link_options(-fuse-ld=mold)
endif()

if(GIMBAL_SANITIZE)
  add_compile_options(-fsanitize=${GIMBAL_SANITIZE} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${GIMBAL_SANITIZE})
endif()

if(GIMBAL_PLANTED_BUGS)
  add_compile_definitions(GIMBAL_PLANTED_BUGS)
endif()

if(GIMBAL_FEW_SLOTS)
  add_compile_definitions(GIMBAL_FEW_SLOTS)
endif()

find_program(CCACHE ccache)
if(CCACHE)
  # So that a checkout in any folder finds what another has compiled.
  set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1 ${CCACHE})
endif()
