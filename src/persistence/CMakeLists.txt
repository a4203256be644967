gimbal_layer(persistence gimbal_migration absl::statusor xxhash)
gimbal_fuzzer(log gimbal_persistence)
