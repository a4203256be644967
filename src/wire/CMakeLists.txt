gimbal_layer(wire gimbal_base gimbal_store)
