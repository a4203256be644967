# gimbal_embed_web(TARGET files...) compiles the files into the target, as WebFiles().
function(gimbal_embed_web target)
  foreach(path IN LISTS ARGN)
    cmake_path(GET path FILENAME name)
    file(READ ${path} hex HEX)
    string(REGEX REPLACE "(..)" "\\\\x\\1" escaped "${hex}")
    string(APPEND rows "{\"${name}\", \"${escaped}\"sv},\n")
  endforeach()
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${ARGN})
  file(CONFIGURE OUTPUT web_files.cc @ONLY CONTENT [[
#include "node/monitor/dashboard.h"
using namespace std::string_view_literals;
static constexpr gimbal::WebFile kFiles[] = {
@rows@};
std::span<const gimbal::WebFile> gimbal::WebFiles() { return kFiles; }
]])
  target_sources(${target} PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/web_files.cc)
endfunction()
