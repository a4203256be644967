find_package(simdjson REQUIRED GLOBAL)

gimbal_layer(transfer gimbal_client gimbal_command gimbal_disk gimbal_io)
gimbal_fuzzer(backup_file gimbal_transfer)
gimbal_fuzzer(import_file gimbal_transfer)

target_link_libraries(gimbal_transfer PRIVATE csv simdjson::simdjson z)
