gimbal_layer(tablet gimbal_base gimbal_store gimbal_wire)
