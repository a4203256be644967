gimbal_layer(scheduler gimbal_base)
