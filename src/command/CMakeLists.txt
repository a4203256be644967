gimbal_layer(command gimbal_store gimbal_wire)
target_compile_definitions(gimbal_command PRIVATE GIMBAL_VERSION="${PROJECT_VERSION}")
