gimbal_layer(client gimbal_base)
