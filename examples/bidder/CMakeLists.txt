# Builds against an installed Gimbal:
#   cmake --install build --component client --prefix /tmp/gimbal
#   cmake -S examples/bidder -B /tmp/bidder -DCMAKE_PREFIX_PATH=/tmp/gimbal && cmake --build /tmp/bidder
cmake_minimum_required(VERSION 3.16)
project(Bidder LANGUAGES CXX)

find_package(GimbalClient 0.1 REQUIRED)
add_executable(bidder bidder.cc)
target_link_libraries(bidder PRIVATE Gimbal::client)
