find_package(nlohmann_json REQUIRED)
gimbal_layer(bench gimbal_client gimbal_command gimbal_io nlohmann_json::nlohmann_json)
gimbal_fuzzer(recording gimbal_bench)
