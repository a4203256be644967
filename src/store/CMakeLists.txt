gimbal_layer(store gimbal_base xxhash)

find_package(benchmark REQUIRED)
add_executable(store_benchmark EXCLUDE_FROM_ALL store_benchmark.cc)
target_link_libraries(store_benchmark PRIVATE gimbal_store benchmark::benchmark)
