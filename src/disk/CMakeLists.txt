gimbal_layer(disk gimbal_tablet absl::statusor xxhash)
gimbal_fuzzer(log gimbal_disk)
