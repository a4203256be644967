# Builds against an installed Gimbal; docs/clients.md has the commands.
cmake_minimum_required(VERSION 3.16)
project(Bidder LANGUAGES CXX)

find_package(GimbalClient 0.1 REQUIRED)
add_executable(bidder bidder.cc)
target_link_libraries(bidder PRIVATE Gimbal::client)
