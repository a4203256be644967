gimbal_layer(disk gimbal_tablet absl::statusor xxhash)
