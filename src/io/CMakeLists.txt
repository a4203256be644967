find_package(spdlog REQUIRED)
gimbal_layer(io gimbal_base gimbal_wire spdlog::spdlog isal)
