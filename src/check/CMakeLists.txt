gimbal_layer(check gimbal_base gimbal_io gimbal_client absl::hash absl::int128)
