cmake_minimum_required(VERSION 3.25)
project(Gimbal VERSION 0.4.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

include(cmake/Options.cmake)
include(cmake/Layers.cmake)
include(cmake/Fuzzers.cmake)
include(cmake/EmbedWeb.cmake)

find_package(Threads REQUIRED)
find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(GTest REQUIRED)
enable_testing()

# Each layer may use only those listed before it.
foreach(layer base crypto store wire scheduler tablet disk command shard coordinator io client transfer check bench gateway node cli)
  add_subdirectory(src/${layer})
endforeach()
add_subdirectory(sim)

include(cmake/Packaging.cmake)
