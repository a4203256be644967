gimbal_layer(protocol gimbal_record)
