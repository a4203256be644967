find_package(nlohmann_json REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(spdlog REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)

gimbal_layer(io gimbal_base gimbal_crypto gimbal_protocol isal
             nlohmann_json::nlohmann_json PkgConfig::httplib spdlog::spdlog)
gimbal_fuzzer(frame gimbal_io)
