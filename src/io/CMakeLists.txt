find_package(Boost 1.81 REQUIRED GLOBAL)
find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)

gimbal_layer(io gimbal_base gimbal_crypto gimbal_wire gimbal_disk gimbal_coordinator gimbal_scheduler isal
             nlohmann_json::nlohmann_json Boost::headers spdlog::spdlog)
gimbal_fuzzer(frame gimbal_io)
gimbal_fuzzer(etcd gimbal_io)
