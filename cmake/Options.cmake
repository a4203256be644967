set(GIMBAL_SANITIZE "" CACHE STRING "Sanitizers to build with, as for -fsanitize=")
option(GIMBAL_PLANTED_BUGS "Let the simulator switch safety rules off; never for real use" OFF)

add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers -fno-omit-frame-pointer
                    -ffile-prefix-map=${PROJECT_SOURCE_DIR}/=)

# GCC 12 reports these falsely inside std::string and std::optional.
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  add_compile_options(-Wno-restrict -Wno-maybe-uninitialized)
endif()

if(GIMBAL_SANITIZE)
  add_compile_options(-fsanitize=${GIMBAL_SANITIZE} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${GIMBAL_SANITIZE})
endif()

if(GIMBAL_PLANTED_BUGS)
  add_compile_definitions(GIMBAL_PLANTED_BUGS)
endif()

find_program(CCACHE ccache)
if(CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CCACHE})
endif()
