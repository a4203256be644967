find_package(nlohmann_json REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(spdlog REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)

gimbal_layer(io gimbal_base gimbal_crypto gimbal_wire gimbal_disk gimbal_coordinator isal
             nlohmann_json::nlohmann_json PkgConfig::httplib spdlog::spdlog)
gimbal_fuzzer(frame gimbal_io)
gimbal_fuzzer(etcd gimbal_io)
