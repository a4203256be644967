gimbal_layer(check gimbal_base gimbal_client absl::hash)
